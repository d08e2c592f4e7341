# Positions on MySQL, and on MariaDB with replicas

**Problem.** The audit needs one rising number for each commit of a copy, and a report must turn it back into a GTID. A promoted MySQL source numbers from 1 under its own UUID.
On MariaDB an errant commit takes a number that the source uses next.

| option | why or why not |
|---|---|
| the GTID's number, as on Galera | falls at a promotion, and repeats after an errant commit |
| file and offset | falls when a member is cloned |
| the size of the GTID set | Rises with every commit, and each file's head gives it. But after a lossy failover, `A:1473` and `B:1` both have size 1473, and only the survivor can still be asked: the report would name the wrong commit |
| that size, and four digits of a hash of the origin and of size less number | Chosen. Any member that has seen one commit of that source's turn can name all the others, lost ones too, and the digits check the answer |
| a label in each exhibit | Would also name an errant commit whose member is gone. It changes the stored evidence, and the leader has often not read the commit itself. Not built |

With the source killed and never restarted, a run named `:1474` and 827 lost transfers, as `mysqlbinlog` did on the dead server's files.
On MariaDB the size is the sum of each origin's last number, so it leaps at a promotion; the audit takes sparse positions.
**[Mended later](notes-of-the-start.md):** a replica that is reloaded with only `gtid_slave_pos` forgets earlier sources, so its positions fall and the run waits for it in vain. Each domain's highest number would bear that, but not errant commits.

MySQL leaves what came with a clone out of a file's `Previous_gtids`. So `gtid_purged` is added, and the difference is the history's token: it stays through a purge, and changes with a clone.

**A wrong guess.** A label was first looked up through the history's cache, which gives up after 2 s with no commit. On busy cores an errant commit then had no GTID.
It now reads a feed itself, and commits before a feed's start are counted and not decoded.

**A false alarm.** `CLONE INSTANCE` drops a member's tables while it goes on answering, and a run called that a `wrong-read`. `clone_status` would need a further grant, and knows nothing of dumps.
The first guess, that both begin by emptying the GTID set, held only for dumps: a clone drops the tables a moment before that.
So a stopped replica with no commit in its binlog is not read, nor a server that lacks the tables and has counted a `CLONE` since it started.

## A group

An earlier release said that a group has no common order. It has one, the GTID's number; only a member's own commits are logged out of turn. So they are sorted.
Sorting alone fails with the default blocks: after a switch of primaries the set was `1-1945:1000002-1001978`, and a later block can go back into the hole.
Refusing all blocks would make most teams restart their group. So a commit that is far from the due number waits 2 s or 500 commits, and then begins a block. A near one waits for good.
That leaves a run inconclusive if primaries are switched within 2,000 commits of a block's end and little follows.

**A false alarm where all write.** A member whose applier was behind showed its own commit without an earlier, acknowledged one. MySQL allows that by default, and the audit's reads do not.
Waiting in the reader's session leaves a gap between the wait and the snapshot, so the writers wait, with `BEFORE`. [Now only heartbeats do](bugs/mysql-group-default-consistency.md).
That was not enough: a transaction can wait for a lock after its turn, and then commit ahead of heartbeats that its member has not applied. `GroupSnapshots` throws such a snapshot away.

## Whom to write to

Neither server has terms, and a replaced source restarts writable. "The first that is not read-only" would make the harness itself split the brain, and so would following a replica that someone made writable for a moment.
A client therefore goes by whom the replicas follow, and counts the promotions that it sees.

MySQL has no timeout for an idle transaction, so a paused worker's locks would block its fence. Setting `wait_timeout` around each transaction costs two statements in five.
Instead it is always 3 s, and a connection that has been idle for 2 s is closed by the client.

## One connection for queries and the stream

The binlog library had a login and a TLS set-up of its own, knew no `ed25519`, and took a timeout inside an event for a bad event. The dump command is now sent on a JDBC connection,
and the library only decodes. Compressed transactions are unpacked one event at a time, since the library decodes every row of other tenants' commits.

## The rate

A run verified 21% of what a bare client committed, and the first guess was the harness. But the bare client leaves its replicas behind. Single runs of 10 s on 32 cores, in transfers a second:

| servers | committed | applied by all |
|---|---|---|
| the throwaway cluster: 16 appliers, 64 MB of redo log | 7,653 | 2,872 |
| 64 appliers | 8,211 | 3,313 |
| those, and 512 MB of redo log | 8,580 | 3,676 |
| that, with 128 appliers | 7,828 | 3,358 |
| that, with 64 and no performance schema | 8,692 | 3,528 |
| that, with 32 and no log writer threads | 8,713 | 3,338 |

A replica's coordinator thread was 78 to 86% busy and its appliers under 15%, so no setting comes near the source. The defaults stay, as the best row needs 1.3 GB more disk; a run on it verified 2,578 a second.
A run reaches about 70% of what the bare client's replicas apply. Why is not measured. Likely causes: those catch up on an idle machine, and a run's also serve three binlog readers and constant snapshots.
