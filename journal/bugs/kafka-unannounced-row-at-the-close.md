# A Kafka record of no commit passed at the end of a run

A model tester of the connectors sent one change, of a transaction that never committed, after the last transfer and before the last heartbeat. The topic left an account with 500 too much, and the run passed.

**Cause.** Such a row waits in its partition until a later commit needs that partition, or until the store's clock has gone on for five seconds. A close is shorter, and nothing was owed for a row that waited.

**Fix.** The reader gives no count of its losses while an unannounced row is overdue: it was committed before a commit that has been given, or sent before that commit was announced. The close waits for that count, so the row is announced or judged. A row of a commit that the transaction topic lacks also bars a pass, since its write may come after the last commit that the audit reads. Barring a pass for every waiting row was rejected: a transaction topic that is merely late always has some.

**Tests.** `TopicReaderTest.aRowOfNoAnnouncedCommitIsOverdueOnceALaterCommitIsGiven`, `suchARowStillBarsAPassOnceItIsGivenAsAWrite`, and `ReaderNodeTest.aRecordThatIsOverdueKeepsTheReaderFromVouching`.

**Cost.** One look at each partition's first row after each poll. The count is final about 2.5 s after the last transfer is verified, so a record that comes later than that is seen only if it is judged before the close ends.
