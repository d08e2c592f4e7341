# A standby from last night's backup was a wrong read

**Found by** a model tester of the stores. A sound standby was rebuilt from a backup, and served an earlier run's rows for a few seconds.

**Cause.** Heartbeats and receipts do not say whose run they are. Readers took last night's for this run's, and then saw them go back.

**Fix.** After any break in a member's snapshots, the next is asked for the run's mark. While that is another run's and the store's is not, the member gives no snapshot and no total. That is one place, where a test of each heartbeat would have been four. To show such a member as empty would also hide what a restored store holds.

**Test.** `WithoutEarlierRunsTest`.

**Cost.** One more read of one row, for a snapshot that follows the last by over 0.4 s.

**Open.** If the whole store goes back that far, its loss is counted from the earlier run's receipts. Every run should start at a random epoch, as one with a follower does. That changes the names of all transfers, and was not tried.
