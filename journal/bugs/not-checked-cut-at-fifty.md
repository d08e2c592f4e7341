# The list of what was not checked was cut at 50 sentences

**Found by** a model that read the design, and shown by a model tester on PostgreSQL.

**How it showed.** A ledger had 64 unlogged tables. The report named 50, and said nothing of the rest.

**Cause.** The facts kept the first 50 sentences by alphabet.

**Fix.** They keep all. Each sentence is about a table, a copy or a close, so their number does not grow with the load, and a node is sent only those that it lacks.

**Test.** `FactsTest.noSentenceOnWhatWasNotCheckedIsDropped`.

**Cost.** None.
