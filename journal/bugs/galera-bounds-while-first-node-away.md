# Bounds stood still while Galera's first node was away

**Found by** a model tester of Galera. Repeated: node 1 was stopped at GTID 865, and a row of node 2 was damaged at 1701. The report said "at version 866", and that node 3 was not examined.

**Cause.** Galera promises no common positions, so findings use the first member's. A heartbeat that it had not shown got the position of the last one that it had.

**Fix.** If most members give such a heartbeat the same position, and had the first member's at the last heartbeat that it showed, that position is used.

**Where the others have other numbers**, or most do not agree, the finding has [no upper bound](../only-a-known-start.md).

**Test.** `WindowsTest`.
