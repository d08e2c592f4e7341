# A worker read more than the whole bank, and the run passed

Found by a model tester of the core. For 3 s, reads before a transfer gave one account 999,999,999 in a bank of 100,000.

**Cause.** A worker suspected only a row that was no number. One above the total made the transfer an abort, like an overdraft.

**Fix.** Any row that cannot be a balance is a [suspicion](../suspicions.md), and a later read that gives another balance proves it wrong.

**Test.** `WrongAnswerSimulationTest`. **Cost.** None.
