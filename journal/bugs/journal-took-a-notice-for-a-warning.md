# With a journal, a server's notices made every heartbeat unknown

- **Found by** a model tester of what the code assumes about outside services.
- **What happened.** A PostgreSQL with `client_min_messages = log` seemed to commit nothing, and the run ended as `opening-incomplete`.
- **Cause.** A warning at a commit may say that no standby has confirmed it, and JDBC hands on every notice as a warning. The dialects undid fewer of a server's defaults than the adapters that read its log.
- **Fix.** The dialect `postgresql` asks for warnings and nothing less, and lifts `transaction_timeout`. The dialects `mysql` and `mariadb` lift the limits on joins and on a statement's time, and have the server end a reader's session after 20 idle seconds.
- **Test.** `TriggerJournalTest.aServerThatSendsItsLogToClientsStillCommits`.
- **Cost.** A new connection to PostgreSQL sends two more statements.
