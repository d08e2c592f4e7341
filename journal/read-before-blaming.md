# A history is not the rows

Three wrong answers had one cause. The judge took "this copy's history lacks a write" to mean "this copy lacks it".

| case, on real servers | on 0.3.0 | why the history misled |
|---|---|---|
| A Galera node is loaded from an older dump | an innocent transfer was the proven first bad commit in 1 of 3 runs, with a balance that nobody had read | A binlog leaves out an update that changes nothing, and the damaged row had the new balance already. |
| A PostgreSQL subscriber is emptied, and subscribes again | a proven `missing-commit` on the primary | The table copy inserts old receipts, which the primary had in earlier windows. |
| A Galera node comes back with `binlog_ignore_db` | three entries, all on the sound nodes | Its own commits were in no binlog, so it looked like a member that keeps what the others lost. |

## A write that is lacking

| option | verdict |
|---|---|
| Let each adapter say whether its history omits such writes | No. One that does not say would be wrong by default, and the balance in the finding would still be a guess. |
| Pass over receipts below the verified floor | No. In the run that was examined 286 of 2,788 transfers were verified, and the copy had the rest too. |
| Read the rows on that copy, at that position | Chosen. One reading answers both cases, and it is evidence that replays. |

A leg whose row cannot be read names no commit until a snapshot has ruled out damage. A follower alone does not accuse a member whose slot cannot be read.
A borrower is not read, as its past rows are worked out from the lender's, so the finding of its skipped commit has no balance for it. It has the right balances and the members'. No observer could know the borrower's: it has neither history nor old reads, and its next transfer writes over the row.
The reading delays such a finding by one read: up to three heartbeats on a copy with no old reads. A sound run makes none.

The next real run of the dump still had a wrong first entry. A read had met a slot that the dump set back, and named the commit that it lacked. A stale slot on a copy that is damaged at rest now joins that entry.

### When the member is gone

A member that is lost 300 ms after it tears a commit cannot be read, and its entry named no commit in 4 of 4 runs of the promise check. An adapter can now promise that its history lists every write, which removes the innocent explanation.

| history | promises it | why |
|---|---|---|
| the reference store | yes | |
| etcd's watch | yes | Every put makes a revision. A real server listed a put of the value that the key had, and the run named that revision. A transfer also compares all its rows first, so a damaged member refuses it whole. |
| PostgreSQL's WAL | no need | All members are audited by one history, so none can lack a write that another has. |
| row binlogs | no | The first case in the table above is a write that a binlog left out. |
| the oplog | no | By MongoDB's documentation, an update that changes nothing has no entry. We did not try it. |
| the journal | no | A replica's journal says what the writer did, and its rows can be lost like any others. |

We wanted `doctor` to test the promise, and wrote that check. It failed on all six stores, etcd too: in the adapter interface, a write of the expected value is only a read. So no test can make such a write through an adapter, and the check was dropped.

For the other stores, the member's own history often has the answer. Its next write to that row carries the value that it replaced, which is also what a read that is rolled back would have given. That named the commit in 1 of 3 simulated seeds, where none was named before.
In the rest, no observer could tell. The entry calls the commit the suspect, and does not fill in `first_bad_commit`, because the restored Galera node shows that the innocent case is not rare.

## A subscriber that is loaded again

With the primary cleared, the subscriber was still blamed: it is taken to be atomic, and it was empty for seconds. The audit cannot tell that from damage, but the server can.
The adapter refuses a snapshot while a table is being copied, or is empty with no subscription to feed it. A new `srsublsn` means a new copy, and begins a new history that counts as replaced.
A new subscription with `copy_data = false` has none, so the commits that it skips are still named.
The first try ran the server out of connections, as a snapshot that was refused kept its own.

## A commit with no entry

A member that keeps what the others lost has it in its own history. If that history is served whole and lacks it, the others were never given it, and the member is blamed.
It must be seen twice, as a deposed member may roll back between the two readings. Where the history is not served, only the adapter can tell, so MariaDB's reads the node's settings again.
Refusing such a node in mid-run was rejected: the loss is real for any client that reaches it, and the run should fail.

If the member took only a heartbeat, and tells of no setting, the next heartbeat writes over it. That was taken for a limit, wrongly: see [damage-at-rest-in-one-entry](bugs/damage-at-rest-in-one-entry.md).

The new reads shifted one seed into an older fault: a member that had skipped commits was also called a split brain, because the others lagged by two transfers at each look. It must now keep the same write in both.

**Tests.** `SoundCopiesSimulationTest`, `FirstMemberGoneSimulationTest`, `OwnEtcdIT`, `UnlistedLegTest`, `HistoryTailTest`, `ReadRuleTest`, `GaleraOffChainIT`, `FollowersIT`.
