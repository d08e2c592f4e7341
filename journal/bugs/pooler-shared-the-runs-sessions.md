# A pooler of transactions as the writer's endpoint failed a sound PostgreSQL

- **Found by** a model tester of the journal and the kind `sql`.
- **What happened.** Behind PgBouncer in transaction mode, serializable transfers ran at read committed and lost money. With triggers, the fill's setting turned the journal off for other transactions. The pool's later clients also kept the run's settings.
- **Cause.** The run set up sessions, and such a pooler gives each transaction another one.
- **What failed.** The first fix refused such an endpoint, after a trial that marked two connections and read the marks back. Another model tester showed that it also refused plans that had been judged rightly, and left no way for a user who can reach only the pool.
- **Fix.** A pooler tells its client a process id of its own making, so each new connection compares that with `pg_backend_pid()`. Where they differ, the driver names no statement, and each transaction gets its level and settings for itself alone. The kind `postgresql` sends its transfers as it does through `write_endpoint`, and the fill's setting now always ends with its transaction.
- **Why not always.** Settings in every transaction would need no such question, but every direct run would pay a round trip for each transaction, and lose its prepared statements. The trial with marks could not choose between the two ways, since under load it can miss a pooler.
- **What is still refused.** Ingredients and `wait_for = "batch"` make settings that outlast a transaction, and a job such as `VACUUM` cannot run inside one. For plans with those, the trial with marks remains.
- **Test.** `WriteEndpointTest.aJournalWorksWithAPoolerOfTransactionsAsItsEndpoint` and `soDoesTheKindSql` go through a pool of one session. They require the plan's level, a whole journal, and nothing left in the session.
- **Cost.** One more query for each new connection of a run with a journal. Behind any pooler, also one of sessions, the server plans each statement anew, and the kind `sql` has one more round trip in each transaction. The kind `postgresql` asks its single questions there with the server's own settings.
