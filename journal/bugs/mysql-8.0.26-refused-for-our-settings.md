# A throwaway MySQL 8.0.26 was refused for the settings that the run gave it

**Found** by a model tester who compared the adapters with the servers' sources. The run started three servers, and then refused them: `needs replica_preserve_commit_order = ON`.

**Cause.** Replicas get 16 appliers, and the launcher counted on two defaults that came only with 8.0.27.

**Fix.** It sets both. `replica_parallel_type` is a loose option, so that a release which lacks it still starts. The same tester read that `SHOW BINARY LOG STATUS` came with 8.2, so 8.1 is now asked by the older name too. We have no 8.1 to try that on.

**Test.** `LocalReplicasTest` checks the options. The oldest release is not among the servers of the suite.

**Cost.** None. Newer releases log that the second option is deprecated.
