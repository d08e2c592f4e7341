# A quick MySQL failover was reported as a long outage

- **Found by** a model that looked for [PostgreSQL's mistake](postgresql-outages-of-our-own.md) in the other adapters.
- **How it showed.** A source was frozen, and its replica took writes 2.6 s after the last commit. The report gave 13.5 s.
- **Cause.** Every writing and reading thread hung on the old source until its timeout.
- **Fix.** When others go on without a member that took writes, new pools take the calls. The same failover then gave 2.5 s for 2.3 s.
- **Not chosen.** Aborting the calls, as on PostgreSQL, would lose the late replies of a replaced source.
- **A wrong guess.** The first trial was on a throwaway cluster, and agreed with its independent client within 0.4 s in all three faults. Its operator took longer than the timeouts.
- **A regression.** The new pool began at its least size, and cannot grow while a member is down. A model tester saw 155 transfers a second fall to 50. It now keeps its size.
- **Tests.** `FreshThreadsTest`, `WritersTest`. The failover itself is timed, so it is no test.
- **Cost.** Through a `write_endpoint`, a worker node has up to twice its connections until the old calls end.
