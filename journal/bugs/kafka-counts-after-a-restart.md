# Debezium 3.6.0's short count failed a sound topic

**Found by** a model tester of the stores. The connector was stopped between two legs, and the accounts' topic was late.

**Cause.** Up to 3.6.0, `TransactionMonitor` clears its counters at the replayed `BEGIN`, while rows already sent are skipped. The reader gave the commit once the count was met. An earlier trial had seen exact counts, but on 3.7.

**Fix.** A second `BEGIN` marks the commit. It then waits for as many rows sent since as were counted, and until each partition has passed it or is read to its end. Waiting only for later commits would stop the opening for good. Refusing those releases would refuse pipelines that the manual allows.

**Test.** `TopicReaderTest.anEndMayCountOnlyTheRowsSinceTheConnectorStartedAgain`.

**Cost.** Such a commit waits about 300 ms.
