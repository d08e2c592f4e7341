# A pooler of transactions as the writer's endpoint failed a sound PostgreSQL

- **Found by** a model tester of the journal and the kind `sql`.
- **What happened.** Behind PgBouncer in transaction mode, serializable transfers ran at read committed and lost money. With triggers, the fill's setting turned the journal off for other transactions. The pool's later clients also kept the run's settings.
- **Cause.** The run sets up sessions, and such a pooler gives each transaction another one.
- **Fix.** Before the claim makes any setting, `KeptSessions` marks two connections and reads the marks back. An endpoint that mixes them up is refused, and the message names `write_endpoint` and session mode. A proxy that pins a session once it has a setting passes.
- **What is not done.** This is a refusal. To work there, every setting would have to be repeated in every transaction, and the driver could prepare no statement. That was not tried. The kind `postgresql` already works through such a pooler in `write_endpoint`.
- **Test.** `WriteEndpointTest.aPoolerOfTransactionsIsRefusedAsTheEndpointOfAJournal`.
- **Cost.** A claim opens two more connections to each endpoint. A plan of the kind `sql` at read committed that passed through such a pooler is now refused too.
