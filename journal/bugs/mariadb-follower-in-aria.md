# A sound MariaDB follower in Aria failed as `damaged-row`

**Found by** a model tester of the followers, with no fault, on a replica whose tables were in Aria or MyISAM.

**Cause.** A table is summed by its index and by its heap, in two statements of one snapshot. Those engines have no snapshots, so a write in between made the sums differ. No row showed a difference, and the sums alone were taken as evidence.

**Fix.** Outside InnoDB, a mismatch needs a row that differs within one statement, and again when it is looked up.

**Test.** `BothPathsTest`.
