# A journal on a user's cluster had no gate for its followers

**Found by** two model testers, one of the followers and one of the journal. With no fault at all, a sound subscriber failed as `misplaced-commit` or `wrong-read`.

**Cause.** An adapter adds an option to its settings if the plan has followers. For a cluster that the user runs, `ExternalStore.start` built the settings anew from the plan, and so dropped that option. Commits could then slip in between a heartbeat's reading of the journal and its commit. Every test of the gate had a throwaway cluster, or called the adapter itself.

**Fix.** The start adds the shards' layout to the settings that it already has.

**Cost.** In such a plan, commits now wait while a heartbeat commits, as the manual has always said.

**Test.** `FollowedStoreTest`.
