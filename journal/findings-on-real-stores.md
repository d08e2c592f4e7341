# The runs behind the findings on SQL stores

Does the commit that a run names match the store's own log, and how soon is it named? [The manual](../docs/found.md) lists the findings; [Patroni's](patroni.md) runs have their own entry.

## PostgreSQL

Each row is one run of `python3 tools/bench/postgresql_findings.py PLAN`, which runs `examples/postgresql-PLAN.toml` and finds the commit that is named with `pg_waldump`.
Five ran at a time on a machine with 32 cores. The rows marked * are plain runs of the plan on an overloaded machine, checked the same way. The rows marked † are plain runs on four cores, checked against the subscriber's log. A time ends when the finding is complete.

### Bugs

All were known, and 15.20's release notes list the fixes of the first two. No plan crashes anything or writes a balance from outside.

| plan | release | finding | commit named | time to find |
|---|---|---|---|---|
| `slot-snapshot` | 15.18 | `undone-commit` on all three members | `0/04154F68` | 3.2 s after that commit |
| | 18.6 * | the same | `0/040B81E0` | 6.1 s |
| | 15.20 | passes, 22,794 transfers | | |
| `standby-snapshot` | 15.18 | `wrong-read` on that standby alone | none; bounds | 3.3 s after the command began |
| | 18.6 * | `damaged-row` on that standby alone | none; bounds | 14.1 s |
| | 15.20 * | passes, 19,864 transfers | | |
| `own-column` † | 15.18 | `missing-leg` on the subscriber alone | `0/04085D20` | 0.8 s after that commit |
| | 18.6 | the same | `0/04096298` | not timed |

**Reading through a replication slot's snapshot undoes committed transfers.** The snapshot can count a transaction as committed before its status is stored, and a
reader then marks its rows as aborted. Every new subscription reads this way. The fix is "Avoid race condition when building an initial decoding snapshot".
The commit that is named was undone, but is not proven to be the first.

**Importing a snapshot on a standby damages that standby.** The importer takes a transfer that is still open for an aborted one, and marks its rows so. A parallel `pg_dump` does this.
The fix is "Fix snapshot export and import to work properly on a snapshot taken during recovery". A read does the damage, so no commit is named.
If the damage has healed by the next look, the finding is a `wrong-read` on that standby.

**A subscriber drops an update while a local session updates the same row.** The apply worker looks for the row with a dirty snapshot, which can miss both its old
and its new version when the local update adds an index entry. The local sessions touch only a column of the subscriber's own. 18.6 logs `conflict=update_missing` with the LSN that
Ledgerwatch names; 15.18 says so only at `debug1`. It was [reported](https://www.postgresql.org/message-id/CADzfLwXZVmbo11tFS_G2i%2B6TfFVwHU4VUUSeoqb%2B8UQfuoJs8A%40mail.gmail.com) in September 2025.

### Documented behaviour

None of these is a bug, and all are well known. They ran on 15.18, and each [control](../docs/postgresql.md) passes.
Where the primary is killed, the time starts when the launcher, which looks once a second, saw the next one; otherwise at the commit.

| plan | finding | commit named | time to find |
|---|---|---|---|
| `lost-update` | `wrong-amount` on every copy | `0/040520E0` | 0.6 s |
| `commit-off` | `lost-history`, 16 transfers | none: their commit records never reached the disk | under 1 s |
| `async-failover` | `lost-history`, 3,881 transfers | `0/041CE548` | 2.2 s |
| `new-slot` | `lost-history` on the members, 3,807 transfers; the subscriber kept them | `0/041D78B0` | 2.9 s |
| `promote-behind` | `lost-history` on the members, 3,876 transfers; the subscriber kept them | `0/041D5820` | 2.3 s |
| `cancelled-wait` | `lost-history`, 63 transfers | `0/041D6550` | 1.4 s |
| `subscriber-ahead` | `aborted-commit` on the subscriber alone | `0/10792FC8`, in the subscriber's own WAL | 0.5 s |
| `skip` | `missing-commit` on the subscriber alone | `0/0422BA68` | 1.9 s |

### A standby that does not start

In one seeded run with safe settings, a 15.18 standby lost power just after a failover, and then refused to start: "according to history file, WAL location 0/4000000 belongs to timeline 2,
but previous recovered WAL file came from timeline 3". The first segment of the new timeline was there, with zeros for a header. No loss was seen; the run was inconclusive, and reported the crash.
It was seen once, and we have not established whether it is a known bug.

## MySQL

None of these is a bug. Each row is one run of `examples/mysql-PLAN.toml` on 8.4.2, held against the members' binlogs with `mysqlbinlog`. Each plan's control passed.

| plan | finding | commit named | the binlogs |
|---|---|---|---|
| `timeout` | `lost-history`, 1,226 transfers | the old source's `:631` | The replicas end at `:630`; it has 1,226 more transfers. |
| `async` | `lost-history`, 584 transfers | the old source's `:445` | That is the first of 586 that only it has. A commit that a kill leaves unacknowledged is no loss. |
| the same on MariaDB 10.11.19 | `lost-history`, 533 transfers | `0-11-318` | That is the first of 533. |
| `errant` | `stray-write` on that replica alone | the replica's own `:1` | It is the only commit that the others lack. |
| `old-source` | `aborted-commit` on the old source alone | its `:446` | That is the first of 47 transfers that only it has. The finding shows the first 8, and says "at least". |

**MySQL's default for semi-synchronous replication loses money.** After `rpl_semi_sync_source_timeout`, 10 s, a source that is cut off acknowledges commits alone. The total stays right.

**A deposed source rejoins with no error, and with money that never moved.** In its crash recovery it commits the transfers that were waiting for a replica.

## MariaDB Galera

Each row is one run of `./ledgerwatch run examples/mariadb-PLAN.toml` on MariaDB 10.11.19 with Galera 26.4.23, on cores that other work kept overloaded.
Every GTID was looked up with `mariadb-binlog` in that run's binlog. Each plan's control passed.

| plan | finding | commit named | time until it was named | bug or documented |
|---|---|---|---|---|
| `one-string` | `missing-commit` on every node | none: it is in no binlog; bounds | within 10 s of the start of load | A bug. A short search found no report of it. |
| `crash-all` | `missing-commit` on every node, 1 transfer | `1-1-990` | 16.6 s after the kill; 12 s after the first node was back | Known (MDEV-38974). That this setting loses commits in a crash is documented for InnoDB. |
| `lost-update` | `wrong-amount` on every node | `1-1-61` | about 2 s after that commit | InnoDB's known behaviour with `innodb_snapshot_isolation` off. Jepsen's rarer case with it on (MDEV-38977) was not reproduced. |
| `stale-read` | `wrong-read` on one node | `1-1-208`, which the read lacked | under 4 s after that commit | Known (MDEV-38999); `wsrep_sync_wait` is the documented cure. |

**A transaction that is sent as one string can be lost, with no fault.** Under conflicts between nodes, the client is told that
`START TRANSACTION; …; COMMIT` succeeded, and no node has it. The same statements in separate calls pass.

**A restored node can apply transfers that were refused.** Twice, in the [promise check](../docs/promise-check.md)'s `mariadb-member-disks`, a node went back 3 s to a copy of its folder and caught up
by an incremental transfer. Its binlog then had transfers that clients had been refused, and that no other node has. Galera voted it out, and the finding was an `aborted-commit` on that node,
the second time with bounds and no commit.
We have not established whether it is a known bug.

**A node can drop out for good.** Once, after the other two were killed in turn, the third logged `exception from gcomm, backend must be restarted: element … not found`,
stayed up and never rejoined. No money was involved. Other failures of that kind are in Galera's tracker; a short search did not find this one.
