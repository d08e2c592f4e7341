# A server's crash in an ingredient's rehearsal was called a bad plan

**Found** by a model tester who compared the adapters with the servers' sources. MySQL 8.0.26 ended with signal 11, and the run exited 2 and emptied its folder, with the server's log.

**Cause.** Every error of the store before the load became a refusal of the plan, and nothing asked whether a member had ended.

**Fix.** When the claim, a check's preparation or an ingredient fails, the launcher looks for a throwaway member that has crashed. If there is one, the run ends as `store-crashed` and keeps its folder.

**Test.** `StoreCrashesTest`, which does not cover the call in the launcher.

**Cost.** An ingredient with bad SQL is refused up to 5 s later on a throwaway cluster, since a server drops its connections before it has ended.
