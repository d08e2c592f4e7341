# A suspended run's job held a snapshot with no limit

- **Found by** a model tester of operations and own ledgers.
- **What happened.** After Ctrl-Z during the job `long-snapshot`, `VACUUM` could not remove the dead rows of a team's own table for as long as the launcher stood still.
- **Cause.** Jobs set up their own sessions, and left out the idle limit that the run's other sessions have.
- **Fix.** On PostgreSQL, MariaDB and MySQL, the server ends a job's transaction that has been idle for 20 s.
- **Test.** `theServerEndsAJobsTransactionThatStaysIdle`, in `JobSessionTest` and in `ReplicatedServers`, failed before.
- **Cost.** MySQL can only end any idle session, so a job that rests for 20 s gets a new connection there.
