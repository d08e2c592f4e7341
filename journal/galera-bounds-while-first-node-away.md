# Bounds stood still while Galera's first node was away

**Found by** a model tester of Galera. Repeated: node 1 was stopped at GTID 865, and a row of node 2 was damaged at 1701. The report said "at version 866", and that node 3 was not examined.

**Cause.** Galera promises no common positions, so findings use the first member's. A heartbeat that it had not shown got the position of the last one that it had.

**Fix.** If most members give such a heartbeat the same position, and had the first member's at the last heartbeat that it showed, that position is used.

**Still open** where the others have other numbers, or most do not agree: after a crash has shifted the first node's GTIDs, with two of three nodes stopped, or in a store whose members each count by themselves.
A finding with no commit then has bounds at the place where the first member left. An open upper bound was considered and not built: grouping, and the record of what was examined, both order findings by that bound.

**Tests.** `WindowsTest.membersThatHadTheFirstOnesNumbersCarryThemOnWhileItIsAway`. The open case is `aWrongRowIsNotPlacedWhereTheFirstMemberLeft`.
