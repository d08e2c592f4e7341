# The changes of each release in detail

The [changelog](../CHANGELOG.md) had grown to 15,000 words, in which a newcomer could not find what a release brings. It now has a summary and the upgrade steps of each release. These are the full lists, as each release gave them.

## 0.5.0

This release only mends bugs. The [known issues](../README.md#known-issues) are those that are left.
In short runs the fixes [cost](cost-of-owed-checks.md) 10% of the top rate on MariaDB and 5% on PostgreSQL. On the reference store the rate is the same, for 7% more of the harness's CPU.

### False passes

- A balance that a worker was given and the account never held bars a pass, also if reads may be stale or it was in a snapshot. A made-up heartbeat excuses no balance.
- A restart excuses no empty read of a copy that is as far as before in the same history, and no empty total of one whose rows are there. A leg that one member lacks, or a list of one key range, is held against the other members.
- Workers no longer overlook a fresh read's made-up balance, an altered receipt, or a missing or impossible account beside its receipt.
- A run lists what it owes before the load, and passes only when all of it is done. `run` and `collect` share one verdict.
- A read that looks wrong is saved at once, outlives its node and the lead auditor, and bars a pass until it is settled (`unsettled-read`). Only reads under load count. Balances are judged however far the audit lags, and one above the bank's total is a wrong read.
- Each copy that offers its own total must give a right one after the load. An empty one is wrong, also with no position, and a reload excuses no short one after which the copy took further commits.
- These are inconclusive: commits that no member's history showed, an unjudged piece of a snapshot, unreadable facts or logs, and under 10 transfers a second times `min_load` at `"max"`.
- A fence keeps the receipt that a borrower's check needs. An unordered follower's balances are checked exactly.
- A load that goes on beyond `duration`, for reads or faults, must keep `min_load` over all of its time.
- Windows outlive a restart of the whole harness.
- Time in which a copy serves reads but lists no changes no longer counts as read, and the load makes it up.
- MySQL and MariaDB: a double payment is found at repeatable read; a check sees all rows, in the server's `sql_mode`; filters of several channels are checked; a write that is logged as a statement, and that no second member applies, is inconclusive, also on Galera.
- Kafka: a lone tombstone, a key or `before` that disagrees with its row, and a changed repeat behind a late reader no longer pass.
- Readers of single rows must keep up for a whole run, and the load waits while they are behind. While they read commits late, it is also lowered as far as a sixteenth, and the report says so. One reader in a fleet that is only slow no longer lowers it.
- In a fleet whose workers are heard half a second late, a pause no longer seems to last for good, which left a sound run `too-little-reading`.
- A wrong read no longer passes if a second list of changes fails, if its reader dies on a copy that reports no restarts, if it reaches the lead auditor late, or if `suspicions.json` or `changes.jsonl` is damaged. Balances are now judged on followers with borrowed history too. `not_checked` names the nodes for which nobody spoke at the close.
- A copy that lists a torn or skipped commit, and mends its past or is replaced before the audit reads it, no longer passes.
- If the lead auditor is late to end the load, that time counts towards `per_second` and `min_load`, as its transfers do.
- On a copy with no old reads, a wrong balance is no longer excused by a later crash, nor kept unreported while another copy is down. Workers check the receipts and balances that they read back.
- Beside a borrower, a sharded store keeps the receipt of a commit whose reply was lost.
- A shard that is added during a run is in the report's members and `mongosh` commands. Hidden members of shards are audited, and one that cannot be no longer lets a run pass with a warning. A row that a shard lost just after a move is no longer read from its old shard.
- A follower that is not atomic no longer passes with a made-up balance after a gap, a change of auditor or very many balances. A large run is `unsettled-read` if its pipeline repeats a balance that no auditor and no history has any more.
- Kafka: the rows of a snapshot are judged. A reader with an empty disk no longer names a wrong commit after a topic was made anew.
- Kafka: a reader can restart after the transaction topic has dropped commits that it had saved.
- PostgreSQL: release 19's `confl_update_deleted` counts.
- Objectives: an outage at the end of the load counts whole. A store that stays slow after a fault, or a worker node with no records, misses `max_p99`.
- A night keeps a violation, or any other result short of a pass, though its campaign was stopped or its results were cut. `trend` gives each night the verdict of `collect`. Lines of `results.jsonl` gain `campaign`.
- A fleet cannot pass while a lost host owes a fault, also one that fell due in a pause or needs no ending, and a host that missed its night does not join the next.

### Harm and leaks

- The server itself confines a setup and its ledger, on PostgreSQL, MySQL and MariaDB. `clean` drops only what is known to be the run's.
- PostgreSQL: generated columns stop no subscription on release 18; a paused auditor holds a shutdown up for 2 s, not 10; a run leaves two slots and two WAL senders free.
- MySQL and MariaDB: a `write_endpoint` on a replica is refused, and root's transfers roll back on a read-only member. A refused run keeps no claim. Throwaway Galera refuses a path that its scripts would misread.
- Reports mask known secrets, also the passwords of JDBC URLs and other connection strings, and in what an adapter says of members and rows. What commands print stays out of reports and evidence.
- `clean` finds the faults of a user whose home is only in `HOME`, and survives a damaged note.
- PostgreSQL: the server keeps a setup and a ledger from slots, sessions and a superuser's functions, however the call is spelled. A check that could call those is first run with the ledger's rights, and catching the refusal does not get it past that. A setup cannot change its login's password.
- MySQL and MariaDB: a superuser's commit cannot slip past `read_only` as that is set; a setup cannot change its login's password; a setup's login is not sent to a connected replica that the plan does not list, nor to any if the setup has only tables; `clean` drops what a setup was making when its run was killed.
- `clean` looks on the servers for a setup's login, role and schema, and names any that must stay. A `NOINHERIT` login on PostgreSQL is told what it lacks.
- A halted copy's error is masked in findings. A fleet's first host that is replaced ends a fault with `after` on time.
- A run is refused the path of a live run in another container, even once that run's folder is deleted.
- A fleet's first host that is replaced during a fault rejoins and ends it, though it keeps `ready` false or the store down. One that gave up on `ready` asks again at its next start. `clean --out` on another host names a member's fault that may be left, and exits 3.
- What a process that a command left running prints after the run no longer fills the disk. A small shell, `ledgerwatch-drain`, discards it for as long as that process lives.

### False alarms

- With no `life` token, a crash no longer leaves the run inconclusive because a reader stood still.
- An atomic follower may be rebuilt from an earlier run's backup.
- A failover between a reader's lists of two partitions is no `wrong-read`. A sound member is not called `renumbered` beside the one that slipped.
- A follower may keep the accounts of an earlier, larger bank.
- A slow link to one copy no longer lowers the load below `min_load`.
- A member that is rebuilt from an earlier run's backup may replay the emptying of the tables and the opening.
- PostgreSQL: a check is tried again if its table was rewritten. A failover or a slow standby gives no long outage of the run's own making.
- MySQL and MariaDB: XA and savepoint rollbacks, added columns, system-versioned accounts, swapped tables, a replica that is loaded from a dump, and a group that is switched and switched back, or to several primaries, raise none. Encrypted MariaDB binlogs and tables with unique text columns are read, and a large binlog is read at full speed over TLS.
- Nor do additions to MySQL's `gtid_purged`, columns that change places or go back again, tables that are swapped twice or by two renames, or a MariaDB replica that is reloaded with its binlog kept. After `RESET MASTER` a run can pass. For these, the columns of `marker` get comments, and each look at a MySQL member's position costs one more query.
- Kafka: an incremental snapshot, a new numeric type of the balance, added partitions, and a restart of Debezium 3.6.0 within a transfer raise none. The reader keeps 8 bytes more for each account.
- Kafka: a sound pipeline is not accused when compaction or retention removes the first records of a run, or the first copy of a repeated commit from the transaction topic.
- Sharded MongoDB: moving, merging or defragmenting chunks raises none, at two small reads a second for each auditor and up to a 16th of its heap. A run follows shards that are added, removed or replaced, and can pass.
- A balancer before etcd or MongoDB servers is noticed at any read.
- A quick failover from a frozen MySQL or MariaDB source is no longer given as a long outage. Nor is a starved lead auditor's own delay put on the store.
- A lead auditor that is cut off blames no outage on the store.
- PostgreSQL: commits that a `write_endpoint` has led to a deposed primary no longer lengthen its outage.
- A transfer that the run keeps from writing outside its ledger is no outage of the store's. A `SECURITY DEFINER` trigger that you add in mid-run on PostgreSQL may write to your tables.
- PostgreSQL: a table of over 200,000 accounts can be swapped for one with no `REPLICA IDENTITY FULL`, also if it was copied under a savepoint, and a large write to it under a savepoint is not read in part.
- A standby that catches up from a backup with an earlier run's rows is no `wrong-read`.

### Findings and figures

- A replica that has lost its accounts and markers, and applies on, is a `malformed-row`.
- Wrong balances fail a run even if their earlier rows are gone, the copies share no snapshot after a gap, or a follower's history has ended. So does a damaged receipt while another copy is down.
- PostgreSQL, MySQL and MariaDB: a commit that a failover undid before it was read is named from [the old leader's log](../docs/own-cluster.md#lost-commits).
- A loss that begins with a commit whose reply was still due is named there, or is not called proven first.
- A store that is restored to an earlier run's rows has lost all of this run's transfers. For that, epochs on a real store no longer start at 1, so two runs of one seed send different transfers there.
- A follower that borrows its history gets no second entry after a loss, nor a subscriber after many of its rows were deleted.
- Empty or outdated reads are a `wrong-read`, not a loss at an innocent commit. A failed run can close up to 10 s later for that.
- `bad_at` does not lie before the fault. It comes a heartbeat or two after its entry.
- A damaged row beside wrong reads, a torn commit after a loss, and a second copy that misnumbers each get an entry. Members that went back less far than others are blamed too.
- Different damage on two copies is two entries, and a follower's own fault is listed beside that of the member from which it borrows its history.
- A subscriber that skips the first commit of a slot gets no second entry. A halted member's skipped commit is a `missing-commit`, and is named.
- Sound members are not blamed for a heartbeat that an absent one may never have logged. A `split-brain` is not named at a commit that all members have.
- With no history, a member that answers wrongly for long has a `wrong-read`, and a commit is named though the first member leaves. The lead auditor asks such a store's members for their state every 700 ms.
- A follower that halts on a missing row fails the run, also if it is not `atomic`.
- A loss keeps its commit and exact count if a log node failed while streams were opened. With no history, the bounds of damage after a reseed begin before it.
- With no history, the commit that adds a row is named.
- The entry of one commit that every copy lacks says that it may have been rolled back.
- A restored shard's first lost commit is named also if the others were idle. A Kafka partition that is cut while its reader is down is inconclusive, and names no wrong commit.
- A collection that is renamed over the run's is `lost-history` on every member, also on those that apply it late.
- A transfer to an account whose row a copy has lost gets no second entry.
- A fault of a shard's leader has a kind of its own, such as `kill shard-1-leader`, which `trend` starts anew. A leader that is struck in an outage gets the rest of it, not 0.
- A MySQL follower that stops at a missing row is judged, if its login may read `performance_schema.replication_applier_status_by_worker`. Asynchronous MySQL and MariaDB get a warning.
- A wrong total is reported while another copy is down.
- With no history, a commit that a follower skipped is listed beside a fault of the first member.
- The bounds of a stale read on a member that has left the others begin before it left.
- With no history, damaged receipts are a `damaged-row`, and not a bad commit. A follower with borrowed history is not blamed at a sound commit before one that it or its lender skipped.
- A loss lists every copy also if the log is too short to count it. After a restore to an earlier run, its entry calls no sound read wrong.
- `verified` is 0 also after an entry with bounds convicts a verified commit, and is never above `committed`. A follower's own position is not printed as an LSN or GTID.
- A follower that is restored from a backup has one entry, at its first lost transfer or with bounds that hold it. A PostgreSQL subscriber gets it also if the backup is older than the run.
- A throwaway member's crash is quoted from its alarm, however many stacks follow.
- These are right: a campaign's count of over 500 faults in a run, a loss's first transfer, `count`, the longest time unread, a fleet's rate beside a late host, and `planted.jsonl` with fees or many strikes.

### Hangs and late reports

- A failed run no longer ends with "waited for the intent log" while a worker looks for a lost commit, or because a follower cannot be read after the store went back.
- An audit that is 40 s late at the full load reports in time with no history, and no longer stalls with no old reads. A search whose window is too large takes its earliest wrong part, if every copy lists its commits.
- After a window that could not be searched, no commit is called proven first. Damage at rest keeps true bounds if its neighbours have more history than one answer holds.
- The launcher grows far less under partitions of a throwaway cluster. The lead auditor no longer keeps every window of a run at a very low rate.
- Under the manual's systemd unit, a fleet whose run has stalled stops after one more try. So does a host that stays cut off, once the run must be over.
- While a copy is down or late, a new lead auditor goes on from the last one's tallies, and no longer reads everything since again. Meanwhile each auditor's facts grow by up to 2 MB.
- A window that is larger than an auditor's heap is checked page by page, and no longer ends that auditor.
- A member that keeps restarting is asked for its backlog in parts, and so is verified meanwhile.
- A storage node of the reference store that has just returned keeps what `balances` has pinned.
- The archive starts under a path with a colon, through a link in its cache folder.
- The close after a finding waits for a search that is still computing, up to ten times `pass.max_pause`.
- A split brain gets its commit however much history is unverified, as under `audit_delay`.
- A fleet's first host claims the prefix only once most hosts are up. One that was replaced and came after the end no longer empties the finished run's rows.

### Commands

- `collect` exits 1 for a failed night also on a full disk. It takes parts from machines of two sizes, and folders that were copied without their times.
- A MongoDB run that is killed as it starts blocks no later one, and others' large transactions do not stop a shard's audit.
- A MongoDB router that dies in a transaction, or a primary that stalls in one, no longer stops the audit for a minute.
- On etcd and MongoDB, `clean` removes the receipts of a run with fees, and they block no later run.
- A Debezium connector without `receipt` is refused before the load, and a second run beside Debezium is not.
- `collect` keeps every host's warnings, the store's leaders and the members' logs, and a commit's name though the store is gone.
- `collect` and `history` name a damaged file of a run's folder.
- `trend` takes a night with no run, and compares campaigns of the same plan and seeds more closely.
- `doctor` finds adapters that cut keys, values or history short, reorder reads, or test and write in two steps.
- `shrink` keeps the bank of a plan with checks, keeps chained faults in their order, falls back on the run's own plan, and keeps to `--time` though no try has failed. `check` refuses a fault that is due only in `audit_delay`, and names a typo below a long list at once.

## 0.4.0

### More stores

- `store.kind = "mysql"` tests [MySQL](../docs/mysql.md) 8.4 and 9, with semi-synchronous, asynchronous or group replication. `"mariadb"` takes `replication = "semi-sync"` or `"async"`. Commits are named by GTID. Their [throwaway clusters](../docs/mysql.md#a-throwaway-cluster) have every fault, promote the best replica, and clone a diverged one.
- The follower kind [`kafka`](../docs/kafka.md) rebuilds commits from Debezium's JSON topics, and names the first that is lost, torn or changed. The archive grows by 23 MB.
- [Sharded MongoDB](../docs/shards.md), throwaway (`store.options.shards`) or your own, with the fault targets `shard-leader`, `shard-N`, `router` and `config`, and the action `move-chunk`. A shard that goes back is named, with its first torn or lost commit.
- The check `sum` asks each copy for [its own total](../docs/findings.md#the-stores-own-total), on every bundled store but etcd. It finds [a torn snapshot](../docs/mongodb-torn-snapshot.md) on sharded MongoDB, and the reference store's new bug `torn-total`.
- MariaDB's binlog is read with any login that its queries can use, also `ed25519`.

### A managed cluster

- `store.options.manager = "patroni"` runs a throwaway PostgreSQL [under Patroni](../docs/patroni.md). An example has commands for a Patroni cluster of your own. Patroni's default handling of slots works.
- [Campaigns](../docs/nightly.md) hold a fault of the leader until a successor has acknowledged transfers, wait until the cluster is well before each move, and count `elections`. They write `junit.xml`, and machines can share one with `--part` and `collect`. `[campaign]` takes `lasts` and `actions`.
- [Faults](../docs/faults.md) gain the action `isolate`, the target `store-standby`, the keys `until`, `after` and `timeout`, and the commands `ready` and `logs`. `not-ready` is a new reason.
- Each fault's [outage, recovery and latency](../docs/reports.md#outages-and-latency) are in the summary, the page, `report.json` and the metrics. While the store is out, workers keep trying it with single transfers. Beyond 500 faults, a report keeps the worst of each kind beside the latest.
- `[objectives]` takes `max_outage` and `max_p99`. A run that passes and misses one exits 4.
- `trend` charts runs or campaigns, and exits 4 if the last is worse than those before it. The GitLab example shares a campaign on your own clusters among machines, and compares its nights.
- A sound PostgreSQL run passes through a dropped slot or publication, an online swap of a table, a rewrite near a promotion, and `pg_upgrade`. What the slot or publication lacks is read from the WAL. A swap that loses writes is named as the first bad commit.

### Your own ledger

- On PostgreSQL, MySQL and MariaDB a run can use [your own tables and function](../docs/ledger.md) (`store.options.setup`, `load.style = "custom"`), and send its transfers through your pooler (`store.write_endpoint`). `store.options.pooler = "pgbouncer"` puts one in front of a throwaway PostgreSQL.
- `[[checks]]` runs your own queries in snapshots of each member. Any row fails the run as `failed-check`, and is evidence that replays. `doctor` tries the function and the checks.
- `load.repeat` sends a share of the transfers again; one that pays twice fails as `repeated-commit`. `load.fee` gives each transfer a third leg, in every style and on every store.
- In `report.json` a violation gains `checks`, and its transfers `fee`, `fee_account` and `repeats`.

### Speed

- Short runs start sooner and take less CPU: nodes share [an archive of classes](../docs/first-run.md#the-cache), which the first run writes, and compile less.
- On six cores, the reference store verifies [over twice as many transfers](figures-before-0.4.0.md#top-speed). The report says when aborts limit the rate.
- [`store.commit_groups`](../docs/reference-store.md#commit-groups) spreads the reference store's log over several Raft groups, and each shard gets only its own rows. One group stays the default on one machine. `torn-across-groups` is a new bug.
- A fleet that is asked for over 200,000 transfers a second is sized for that rate.

### Passes that were false

- No transfer committed for longer than `pass.max_pause`, and a late reply or settlement fell into the stall. Workers now date their commits.
- A follower with borrowed history was damaged while the first member was away, on Galera or with no row history.
- Such a follower skipped a commit whose rows were written again before the audit looked, or whose members have no row history.
- An unordered follower made up a receipt.
- An auditor found a wrong read as the run closed, and its word came after the verdict. A pass now waits up to 4 s for every auditor, and lists those that did not answer.
- A piece of a snapshot that no copy served whole was wrong.
- Every copy lost a receipt in a gap of their histories. That is a `damaged-row`, also when the receipt is older than the log.
- Readers that fall behind now lower the load, by up to half, before they read less. "Not checked" states unlogged writes that were undone, a subscriber's replica triggers and rules, and the number of fenced transfers.

### Your cluster and your secrets

- A [known secret](../docs/commands.md#secrets) that a command, a hook, a node or a remote adapter prints is masked before it reaches a log, the terminal or the report.
- Paused nodes and throwaway members no longer outlive a launcher that is killed with its reaper, nor does a hung `command` adapter outlive its node.
- A killed run's faults are ended and its slot is dropped, even if its folder or one of its jars is gone.
- A run whose folder is deleted stops, and no other run gets the path until it has. `clean` no longer frees the prefix of a suspended run of another user or machine, nor one whose mark it cannot read.
- A run no longer makes its deleted folder again, or writes into another run's that has taken the path.

### Blame, false alarms and figures

- A member that goes back and then diverges is reported alone, as `lost-history` at its first lost transfer. The sound members could be blamed.
- A finding blames only copies that were read. It says when it cannot tell a commit that was never applied from one that was lost unread, or one fault at rest from several.
- The `count` of an `aborted-commit` takes in every aborted transfer that the copy keeps in that window.
- A leg or a commit is called missing only after its rows have been read on that copy. On Galera an innocent transfer could be the proven first bad commit.
- A receipt that a follower shows anew no longer accuses the members. A PostgreSQL subscriber may be emptied and subscribe again.
- A Galera node that keeps its commits out of its binlog is a `split-brain` on it alone, and the report names the setting.
- A fault of the first member alone is no longer put on a follower that borrows its history.
- After a table swap, a cut-over to another cluster or `pg_upgrade`, a PostgreSQL run finds wrong balances, counts lost transfers and names the cause. Where it may, it makes its publication anew and goes on.
- A balance counts by its value, so a migration to `numeric`, `DECIMAL` or `Decimal128` is no alarm. Nor is a `COMPRESSED` column, or the filling of an added column, on MariaDB. A binlog event that cannot be decoded is never passed over.
- A commit that no member could place gets bounds. Two bugs that only shared a position are two entries, and several faults that made two entries make one. `verified_through` stops before every finding on that copy.
- The list of pauses has the time in which the whole harness was dead. The longest time unread is given as "at most". A stream's id no longer comes again after the log went back.
- A follower's bad commit has the right time and leader. A release or setting that changes during the run reads "A, then B" in `coverage.members`.
- On a copy with no old reads, a wrong row's `bad_at` no longer lies before the damage. `verified_through` no longer shows the lower bound of a lost marker.
- A receipt that every copy loses is one entry, and so is a table swap. A transfer that only wrote over damaged rows is no longer named as their cause. A slot that goes wrong at rest on a follower with borrowed history is a `damaged-row`, found at the close.
- A member is named alone if it is restored before the audit has read a transfer on it, or takes only a heartbeat that is in no log.
- A commit with two wrong accounts could be left out of the report, behind an entry on another copy.
- A member that is restored just before the lead auditor changes is reported as `lost-history`, not `split-brain`. A follower that lacks only a receipt is one `missing-leg`, at the store's commit.
- `report.json` gains `outages` and `latency`.

### Sound runs that were refused or inconclusive

- MariaDB: sessions no longer set `big_tables`, which 12.0 removed. A stall inside a binlog event no longer stops the reader. `wsrep_gtid_domain_id` may be 2^31 or more.
- PostgreSQL: `transaction_timeout` no longer ends the making of a slot, and a server that is promoted twice keeps its history.
- A `failover` of the reference store may come soon after a restart. `wipe` and `restore` remove a node's folders, not only its files.
- A run on a large bank no longer ends as `closing-incomplete` when a comparison of index and rows begins just before the close. A run on your own cluster starts also if its adapter answers `COMMITTED_BY`.
- With no row history, a run no longer stalls when the log has let go of old aborts. Two pauses with a moment of load between them are two.

### Fleets and large banks

- A fault on a third of a large fleet no longer swamps its lead auditors. Nodes send only the facts that differ, and messages that wait in a node take at most a quarter of its heap. So do those that have arrived in part.
- The history that an auditor holds for reads and searches is bounded by its heap.
- Load starts at the plan's rate where the machines can carry it, also with `harness.audit_delay`, which held it at an eighth.
- The timeline goes on after a change of leader while a log group is out of reach. `collect` no longer runs out of memory on a large fleet's reports.
- Above 2,000,000 accounts on PostgreSQL and MariaDB, all auditors share the members' snapshots. The comparison of index and heap is cheaper, and ends when its leader steps down.
- PostgreSQL is filled by `COPY`, and the run's slot no longer keeps the WAL of the fill.
- A storage node of the reference store that is behind no longer passes its history budget.

[The journal](cost-of-ending-wrong-answers.md) has what these fixes cost in speed.

### For adapters and contributors

- `StoreAdapter.electing`, `ailment`, `takesPayments` and `takesChecks`, and `Drops.blindSpot`, `Mishaps.unfit`, `Snapshot.rowsCompared` and `Snapshot.cancel` are new and optional. Evidence gains the exhibits `slots` and `lapse`, and optional fields.
- So are `Commits.heard`, the kit's `ConfigurableCluster`, `Store.ownTotals` (`totals` in the remote protocol), `Sharding`, `ShardLogs` and `FollowedLog`. Evidence gains the exhibits `sum` and `shards`, and `story.leaders[]` the field `set`.
- `.ci/test` runs [all tests side by side](../docs/testing.md). `mvn verify` still works, and now runs every trial on a small machine too.
- The [promise check](../docs/promise-check.md) covers the new stores, Patroni, own ledgers, commit groups and outages.
- The manual is half as long, and leads by task. `install.md` is now `first-run.md`, and `hunting.md` is `nightly.md`. The Java tutorial's code is in `examples/adapters/java`.
- The archive has the changelog and the journal. Its Kafka and Debezium examples run where it is read-only.

## 0.3.0

### Passes that were false

- A pause longer than `pass.max_pause`, if the store was out of reach for part of it, the leader changed, or nobody led. Time in which no transfer commits now counts as a pause, after 5 s, and two pauses with no commit between them are one.
- Receipts, fences or markers that were changed or deleted at rest on a member. They are a `damaged-row`, with bounds.
- A write that an ordered follower with a history dropped, and a later write healed. "Not checked" now says for each kind of follower what is left to snapshots.
- A lost heartbeat behind several whose replies were lost. A commit that a copy had shown and the store then dropped, if its worker's disk was wiped.
- PostgreSQL: money that one table rewrite made and the next took back, and a fault that healed between a promotion and the new slot. An index and its table are compared by their rows, not by the server's sums, also on MariaDB.
- The unread commits before a restart of MongoDB 6.0, and the first commit after a Galera node's crash, which only a snapshot checked.
- A fault whose command struck only after the last audit, which now waits for it. Later kills of a member that a supervisor had restarted, which were listed and not run.
- An outage of a whole fleet that was longer than `pass.max_pause`.
- A crash of a node that had earlier been restored or corrupted.
- Updates that a PostgreSQL 18 subscriber with no history counts as left out. They are a `missing-leg`, with bounds, or a doubt if other tables share the subscription.
- A fault that never ran on its host, or a partition that could not be written to a full disk. A fault counts only once the host that applied it says so, and reports list only those.
- `collect` after a launcher was killed, or with a folder of another night. Reasons against a pass survive a rejoin and a torn `report.json`, and hosts share them.
- Wrong receipts on a follower with borrowed history, receipts that an earlier run had left there, and a receipt that was written to another row.
- PostgreSQL: history that was lost with no promotion, as to `max_slot_wal_keep_size`. `pg_resetwal` after a clean stop now bars a pass too, as does a run with no connection to the primary for over 20 s.
- MariaDB: a write with `wsrep_on = OFF` that was undone, and a deleted binlog after `chown` or `OPTIMIZE TABLE`. A state transfer by mysqldump ends as `history-lost` if the audit had not read that history.
- MongoDB: rows that `$out` or a rename brought, commits by `applyOps` on 6.0, and damage that the next commit overwrote.
- Rows outside an adapter's `partitions`.
- A stall that began while the harness was down, which late word of an earlier commit split in two. An outage of a whole fleet in the last seconds of load.
- A wrong opening snapshot, if another copy answered "collected" or the leader died. A wrong piece of a snapshot whose other pieces were collected.
- A follower with borrowed history went unread while the first member was away. Where members have row history and the same positions, another now lends its own.
- A receipt that every copy lost during a gap in its history.
- PostgreSQL: a fault that healed around a promotion, if that WAL was removed or the tables had further columns. Updates that a subscriber before release 18 left out beside local ones.

### Data that was lost

- `run`, `doctor` and `clean` delete only rows and tables that Ledgerwatch wrote, on every bundled store. They could take a table that was copied with `LIKE` or inherited, routines and events, rows added to the run's tables, and keys under `pin/`.
- `--out link/../night` could write over an earlier run's report.
- The reference store's commit nodes threw their logs away after an election on full disks.
- A stream id could come twice when the log and a worker went back together.
- A worker on a full disk deleted its file of replies. One that misses a reply is kept as `replies.incomplete`.
- With `keep_log`, a run waits for the log nodes to fill their archives. After a log node's restart or wipe that takes about a second for each 64 MB.

### Your cluster

- After SIGINT, SIGTERM or SIGHUP a run waits for its undo commands and frees its prefix; a hook gets 8 s. After SIGKILL its reaper ends the faults, and after a crash of the machine a restart or `clean` does.
  `clean` has `--out DIR`, and exits 3 if a fault is left. While a run owes an undo it keeps a note in `~/.local/state/ledgerwatch/owing/`.
- A pause is resumed though an earlier kill of that member has no `for`. A host that comes back and is refused keeps its report.
- A host that rejoins runs no command and no hook twice. A `restore` whose backup failed is not run, and one whose backup was slow comes as late.
- A node starts the reaper again if that was killed with its launcher, and a run ends with its `campaign`. Secrets are masked while a command writes them.
- A fleet without TLS signs its messages, so they cannot be changed on their way. The text of etcd's `token_file` is hidden like a password, and a secret such as `true` no longer breaks the evidence's plan and report.
- No other local user can reach a throwaway etcd at its start or after a wipe.
- PostgreSQL: commits that wait for a standby no longer use up the server's connections. A slot on a standby that would be fed the run's rows is refused.
  A guard that is cancelled is started again, and a killed run's slot does not outlive a restart; if its server is down, the reaper waits up to an hour to remove it. So a run that has lost every connection to the primary, which then restarts with no failover, is inconclusive.
- An undo runs though its log cannot be written, and the reaper ends the nodes though the run's folder is deleted. `clean` exits 3, once, if a run that may have owed an undo has lost its folder.
- `clean` refuses the prefix of a run that the same user has suspended on the same machine.
- A PostgreSQL run that ends while its server is down has its slot dropped when the server returns, within an hour.

### False alarms, blame and figures

- Each run has an identity. A host of another night or plan, or one that comes back or wakes after the end, takes no part and stays off the store.
- A finding is proven first only once every copy and the log have been examined up to it, and a bad commit that survives a restore is named. So more findings are not proven first. After a restore the close may take 10 s longer.
- A slow auditor or link no longer hides a loss, misplaces it or blames it on the wrong copies. A step of the wall clock no longer stops a search.
- A loss counts transfers that were settled as committed. It is a lower bound, and not proven first, if it reaches transfers whose replies never came, or the log's volumes went back.
- After a loss, the balances that survived are held against the receipts that did. If they differ, as after `pg_resetwal`, the finding lists the wrong accounts, has lower bounds and is not proven first.
- A leader behind a slow link gives way, and lists no pause while transfers commit.
- A loss of one transfer is `lost-history`. Damage to two rows of the same copies is one entry, and a second bug in a version that carries the first one's error is its own. A wrong listing is not taken for a wrong commit when the auditors go down.
- With no row history: a split brain is blamed on the member that left even if the leader dies, a skipped commit is not named by the next heartbeat, and sound copies are not blamed for one copy's receipt.
- A follower that still has the accounts of an earlier, larger bank is not accused. The run is inconclusive, and says what to empty.
- No false `wrong-read` with the styles `relative`, `locking` and `read-write`.
- Followers may apply several commits in one transaction, delete and copy rows again, reload them in one transaction, or get them again in a merged batch or a slow replay. An unordered one may get an earlier run's receipts late. On an ordered one, an old value of the store's that is put right within two heartbeats is taken for a redelivery.
- PostgreSQL: no false finding from a read-only fence, `ALTER TABLE`, `VACUUM FULL`, or a publication that is altered and put back (that run is inconclusive). A loss after a recovery that ended early is named, counted and blamed on the primary alone.
- MariaDB: a node that keeps transfers to itself is blamed alone. An edit with `sql_log_bin = 0`, `binlog_format = STATEMENT` or `binlog_row_image = MINIMAL` is named on every node.
- A commit with no receipt is a `missing-leg`, an error of 2^61 - 1 names its commit, a `lost.amount` of 2^63 - 1 is not called exact, and one skipped commit is one entry.
- `transfers.verified` is withdrawn with `verified_through`. `history` says when it is short, when a log is damaged, and how many aborts may be lost commits.
- `shrink` no longer takes a run that was refused for one that did not fail, `campaign` keeps a failure when its disk fills, and `collect` finds no lost history in a folder of 0.2.0.
- A loss is exact and proven first only once the surviving balances of every member that went back are checked, whatever the size of the bank or the loss.
- A MongoDB loss that begins with unanswered commits is named by the first of them. With no row history and own positions, a commit is no longer named by its window's heartbeat.
- An etcd member that skipped entries, and then acknowledged transfers that the others refused, could get the sound copies blamed.
- Bounds are right for a commit in a gap of the first member, and on Galera while its first node is away. `verified_through` stops before a damaged row.
- No sound copy is blamed for a heartbeat that a restore took, for junk in another's slots, or for a receipt that only followers have. After a gap on every copy, a follower is listed as not examined.
- A late leg, half of a swap, and the undoing of a PostgreSQL rewrite get no second entry. A fault that only followers with borrowed history show is not proven first, also in a replay of older evidence.
- No false alarm on a MariaDB follower with Aria or MyISAM tables, or on an unordered follower that gets late receipts of a run with another seed.
- A misplaced or repeated commit's own write is no longer given as the right balance. `replay` also prints the transfers and balances that only an earlier release worked out.

### Runs that were stopped

- A fleet's hosts may start ten minutes apart, as the manual said. A host that restarts at once waits for its reaper.
- A worker that hears no answers no longer holds up the close, and a small `store.history_budget` no longer stops a run. A storage node may hold 64 MB beyond it while load pauses.
- PostgreSQL: another user's overlapping or very large transactions, a dropped slot, and a foreign key onto the run's tables. `doctor` no longer fails a standby that waits for the doctor's own snapshot.
- MariaDB: other databases' rows, added columns, swapped tables, and a server's session defaults.
- etcd: `token_file` works with no user and password, and a run keeps to a low `--max-txn-ops`.
- A log node crashed when it returned to a log that was begun anew. A worker's wipe just after a store's election made a sound run inconclusive.
- A storage node of the reference store behind a slow link never caught up. A throwaway MongoDB whose members were all wiped might not form again.
- A switchover that Patroni refused just after another fault, and another user's prepared transaction over a switchover.
- A `power-loss` failed if a service or container had started on the machine during the run.
- A colon or an accent in a folder's name, no locale, and a locale with digits of its own.
- A plan may have 16 MB, so `campaign` and `shrink` work on a whole night.
- `balances` reads a copy that has no past.
- `collect` says why a launcher gave up, and works without the hosts' `store.jars`.
- A `command` adapter that hangs is started again. An etcd request is sent again after its token has expired.
- PostgreSQL: `GRANT`, `REINDEX`, or a new index or column near a promotion.
- A MariaDB follower takes `atomic = true`. With that and `SLAVE MONITOR`, a replica that halts on a missing row fails the run.
- With no row history, an abort that the log has dropped no longer holds up the close. Behind slow links, a search waits for its answers.

### What the fixes cost

The figures in [Performance](../docs/performance.md) were taken without these. Verified transfers a second, in three runs of 15 s at `"max"` with the default plan on 32 cores, alternately before (93db462a) and after (8e3cd74b):

| store | before | after |
|---|---|---|
| reference | 57,870; 120,615; 106,060 | 95,907; 114,915; 102,089 |
| etcd | 3,384; 3,599; 3,519 | 3,848; 4,185; 3,856 |
| MongoDB | 2,862; 3,135; 3,150 | 1,934; 2,140; 1,934 |
| PostgreSQL | 9,970; 9,578; 9,891 | 9,059; 11,082; 10,516 |
| MariaDB | 2,275; 2,785; 2,472 | 2,693; 2,681; 2,750 |

- A throwaway etcd's clients use TLS.
- Every copy's history: each receipt is parsed and held against its intent. Slots and markers are scanned at the close, and at most every 10 s. After a loss, each member's accounts are read once more.
- PostgreSQL: one more query for each read of history. After `ALTER COLUMN … TYPE` the slot's WAL is decoded twice more, which needs `test_decoding` and a free slot. After a failover an auditor receives every database's WAL up to the new slot.
- PostgreSQL and MariaDB: a comparison of index and table fetches every row twice.
- A run with a fault that was slow to strike closes 2 s later.
- MongoDB: one more read for each commit on each member.
- PostgreSQL: a snapshot locks all three tables in `ACCESS SHARE` mode, with two more round trips. Any error leaves a round trip of several transactions unknown. MariaDB: one more round trip for each snapshot.
- Followers: the opening scans their slots, an ordered one's history is read up to half as much again, and an atomic one gets a few more small calls for each read.
- A fleet without TLS computes an HMAC of each message at both ends.
- A fleet's nodes read one marker of a real store each second. A fault by a command syncs a small file twice.
- After a loss of millions the run ends minutes later, as it reads each lost transfer. The finding comes as soon as before.
- PostgreSQL: each standby of your cluster has one more connection, and keeps as much WAL for the run as the primary does.

### For adapters

`Store.drops`, `Drops.doubt`, `StoreAdapter.abandon` and `Member.recall` are optional. Evidence has the new exhibits `stored`, `drops` and `survivor`, and the fields `coverage.weighed` and `setting.downstream`.

## 0.2.0, later builds

### Passes that were false

- A store that went back together with the intent log, or with every node. Workers, log nodes, auditors and launchers keep marks of acknowledged commits, and a pass must cover them all.
- A lost commit whose reply was on the disk of a worker that stayed down. The launcher hands such replies in.
- Acknowledged fences and markers that the store dropped.
- A bug just after a copy was reseeded, and any loss of history after a copy's first outage. A gap no longer stops the load, unless one copy has nine.
- A MariaDB binlog that was lost while its node was down. It ends the run as `history-lost`; a full state transfer passes.
- A row that only the index, or only a scan of the table, finds. PostgreSQL and MariaDB are read by both paths.
- An invented balance or receipt on a follower with no declared order, also just after it was compacted, wiped or restored.
- A copy that showed an older heartbeat while its process lived, and a commit that was hidden for a second under a high planned rate. Reads are sliced by the measured load.
- A fault whose command exited 0 and did nothing. Where no effect can be seen, the report says that the command ran.
- `run` could pass where `collect` did not, and one leader's pass outranked another's doubt. One function now gives the verdict.
- A brief wrong read on a copy with no old reads or no history: a lacking receipt whose slot was soon written again, any on a copy over 2 s behind, and old balances beside right receipts.
- A loss of history just after a reseed or a new slot, where the store records where its history began.
- A paused worker that was due to wake, and held the store's last replies. The close ends that pause early.
- A host of a fleet that started the next run while others lingered in the last one, and took their verdict. It is now refused.

### Blame and figures

- A copy that answers but shows no more heartbeats is [read as evidence](../docs/findings.md#copies-that-stop-following). That names the node that left in a Galera split brain (the new kind `split-brain`), a node that was voted out,
  a subscriber that stopped at a duplicate key, money moved in a gap, and a loss after `pg_resetwal`.
- [Grouping](../docs/findings.md#blame) drops no blamed copy. On etcd, a damaged balance is named and not the commit that it stopped, and sound members are not blamed for what a damaged one acknowledged.
- An update of a subscriber's own column is no `stray-write`. `examples/postgresql-own-column.toml` finds the updates that PostgreSQL [really drops](../docs/found.md) there.
- A deposed member is not accused for commits of which nobody was told. Damage that spread from a reseeded copy, or from a gap in the members' history, is blamed on them.
- `verified_through` stops before a copy's lost history, which `not_checked` lists, and names no version at which only one copy was read.
- The count of a loss is a lower bound if the log lost records too. The longest time unread survives the auditors' disks, and `history` agrees with the report.
- A split brain in which no side has most of the members names both sides. A loss is counted on all members, so a commit that one had skipped is no part of it.
- A second bug is taken for an effect of the first less often. With no row history, copies that only took a wrong balance from the damaged one are not blamed, and a wrong read is not called `missing-commit` or `renumbered`.
- On a copy with positions of its own, a later commit could be named as the first, and after a gap its position could be given as the members'. A restore could get a second entry, at a commit that had survived.
- On real stores a gap could be measured too wide. Money that was created while every copy had a gap, and a lost commit of which only a stranded log node knew, could end inconclusive.
- A stream id no longer comes twice when the log and a worker go back together. After log nodes have restarted, new streams have much higher epochs, such as `w17-843`.
- These sound runs now pass: a power cut of the whole harness, a launcher that was stopped, a log node that is gone for good while the others restart, a leader lost just after the opening,
  Galera DDL that logs nothing, and an etcd whose quota was raised.
- `selftest` arms a bug after 60 s at the latest, where it was 20 s. For `lost-acked-commit` with `--count N` it accepts a `lost-history` that counts N.

### Load

- The rate follows what the audit gets through, where load was switched off and on. The report says who set the pace (`now.pace`), and `too-little-load` says what to change.
  A rate above 1,000 a second takes some seconds to be reached. Snapshots are spaced out while they would hold the load back.
- The audit of PostgreSQL no longer collapses under load. `store.options.raw_wal` has it parse the WAL itself, for rates above about 50,000 a second; it is on for a throwaway cluster with `wait_for = "batch"`.
- A busy leader is no longer taken for dead, reads no rows unless it is the only auditor, and hands its finished work on. The console's counts never fall.
- Reads that slow down in mid-run, as beside another user's long transaction on PostgreSQL, lower the rate only once a snapshot misses its deadline. A cut that shortens no wait is given back.
  PostgreSQL's snapshots are read by bitmap scan, with `work_mem` at 48 MB in that transaction.
- A slow store no longer gets a history feed and probes from every node, which could stop MongoDB on two cores for minutes. An auditor's captures keep to their share of the heap.
- Nodes spend less on compiling. A throwaway etcd runs with `GOGC=400` and `GOMEMLIMIT=2GiB`, so it uses more memory and less CPU.
- At `rate = "max"`, every written row is read back up to 64,000 transfers a second, and every receipt at any rate. It was one row in 32. [Performance](../docs/performance.md) has what that costs.
- New metrics: `stage_lag_seconds`, `audit_backlog_seconds` and `granted_per_second`. The lead auditor logs each cause of retries, with a count.

### Fleets

- The audit is divided into cells, one for each log group. A cell's deputy polls, joins and settles that group, and a group without quorum holds up no other's check.
- Constant reading is spread over the auditors, down to one shard of one copy each. From 18 auditors on, those that may lead read nothing, the leader sends its news only to them, and every other node keeps five contacts.
- On 50 or more one-core hosts, harness nodes run without the optimising compiler, which kept a new leader from working for half a minute.
- Worker nodes leave hosts for the log nodes and gateways, so fewer hosts have two nodes.

### Safety

- Every throwaway cluster has a random password or key, its servers have no capability (Galera keeps `CAP_SETGID`), and nothing that they fork outlives the run. Before, any local user could log in, and reach root through PostgreSQL.
- Secrets in the output of commands and hooks are masked. MariaDB connections prefer TLS. `etcd.jar` has Netty 4.1.142.
- The audit's reader can no longer become PostgreSQL's synchronous standby. After a switchover, the old primary's slot is dropped at once.
- On PostgreSQL, `doctor` and `clean` empty tables that you made, and never drop them.
- A Galera node's session settings no longer affect a run, and a database that its filters leave out is refused with the cause.
- A fault whose command failed is undone too.
- The manual lists [what a run creates](../docs/own-cluster.md#what-a-run-may-touch) on members and followers.

### For adapters

All are optional: `Store.state` with `CopyState.historyBegan`, `Store.mishaps`, `Store.newest` for some partitions, `Snapshot.comparePaths`, `LocalCluster.loginOptions`, `makeKeys` and `confinement`, and the remote calls `state`, `mishaps` and `keys`. `Needs` gives the numbers of worker nodes and auditors.

## 0.2.0

### New

The audit

- The audit is rebuilt. It knows a commit by its receipt and not by its version, so it holds on stores that are restored, fork, give several
  commits one version, number each copy in their own way, or cannot read the past. See [guarantees](../docs/guarantees.md) and [findings](../docs/findings.md).
- New kinds of finding: `lost-history` (acknowledged commits are gone), `renumbered` (one copy's versions slipped) and `undone-commit`
  (a row went back to what it held before its last commit).
- Every partition of every copy is [read every 40 ms](../docs/findings.md#reads), whoever leads. A `wrong-read` says for how long reads were wrong.
  Workers report a missing account, and a stale read on a store that promises fresh ones. A reader that cannot keep up reads a part of the rows, and `not_checked` says so.
- A stale read on a store whose answers carry no position is named by the commit that it lacked.
- A worker writes each reply to its own disk first, and hands it in after a restart. A run whose replies may have been lost cannot pass.
- A member that is wiped or replaced is audited from its new start. One that goes on committing without the heartbeats, as an etcd member that skipped
  Raft entries does, is blamed; that run was inconclusive.

Stores

- [PostgreSQL](../docs/postgresql.md) 15 and later, and [MariaDB Galera](../docs/mariadb.md) 10.11 and later, as throwaway clusters or ones that you run.
  [What they showed](../docs/found.md) has a page of its own.
- [`[[followers]]`](../docs/followers.md) audits downstream systems that you feed. The examples have `etcdctl make-mirror`, a PostgreSQL subscriber and Debezium.
- With `kind = "remote"`, an adapter is [a program in any language](../docs/remote.md).
- `load.style` chooses how a transfer is written: `conditional`, `read-write`, `locking` or `relative`. `[store.settings]` sets up a throwaway cluster's servers.
- etcd: the quota comes from the members, no node writes above 90% of it, and a denied compaction is found before the run. `clean` says what is
  still in use. Reads before a transfer are held to being fresh. Releases 3.5 and 3.6 are tested only against a mock server.
- MongoDB: the style `read-write`, the options `read_concern` and `journal`, and a `write_concern` of up to 7. No pre-images are kept any more.
- A finding's look-up commands carry the plan's TLS files and login. A missing commit has them too.
- A throwaway etcd logs at its default level, so that its elections show, and warns when `unsafe-no-fsync` is on.

Faults and commands

- New [faults](../docs/faults.md): `power-loss`, `restore`, `corrupt`, `slow`, `clock`, `failover`, one-way partitions, actions that you name yourself, and the target `store-leader`.
- [`campaign PLAN`](../docs/nightly.md) runs your store under many seeds of drawn faults. `shrink` cuts a run that failed down to a smaller plan that still fails.
- `run --keep-store` leaves the store up after a violation, and `[hooks] on_violation` runs a command while it is still up.
- `check` makes every check that needs no connection. Names may be in any case, and numbers in quotes.
- `doctor` examines every kind of copy and every style, and removes its rows if it is interrupted.
- `tools/bench/bare.py` sets a store's verified rate beside a bare client's.
- `bank.total` reaches 2^62, `load.max_amount` 2^60, and a plan with 100,000 workers runs.

Reports

- A verdict is followed by what the run covered. [`report.json`](../docs/formats.md#reportjson) stays at format 1, and gains `coverage`, `warnings`, `reads`, `story`,
  `transfers.unanswered`, each fault's `detail`, and each violation's `commit_label` and `lost`.
- A failure's page opens with what happened, which member acknowledged the commit and when (if the adapter says, with `Commits.sentTo`), and one timeline of faults, leaders and the members' logs.
  The evidence file holds the page and those logs, without the run's secrets.
- New reasons: `replies-lost`, `fault-failed`, `store-crashed`, `disk-full` and `wrong-endpoints`.

The reference store

- Five [modes](../docs/reference-store.md#modes) in which it behaves as other stores legally do, ten more [bugs](../docs/bugs.md), and the control `untold-rollback`.
  `bugs --all` and `bugs --modes` list them, `[[bugs]]` takes `for` and `shard`, and `selftest` takes `--mode`.
- It sends half the bytes and relays its log, so [a fleet](figures-before-0.4.0.md#fleets) of 100 one-core machines verifies 1.8 times as much.

For adapters

- The [interface](../docs/adapters.md) has only additions: kinds of copy, promises, styles, snapshots, followers, members' identities, the leader and failover.
  `Writer.together` sends several transactions from one thread.
  Compiled adapters and wrappers keep working.

## 0.1.0, later builds

No upgrade step was needed.

Verdicts

- A worker that was paused for over 3 s no longer drops the reference store's replies that arrived meanwhile. That could hide a lost or wrongly applied commit.
- A violation lists every copy that shows it and is back before the run ends, and names the copies that were not examined.
- `verified_through` no longer covers a commit that the same report names as bad.
- An effect that is found before its cause is taken back, so one fault is one entry.
- A refused transfer that is applied after its record was trimmed fails the run. It was inconclusive.
- A store that stops committing under a live leader ends the run as `store-unavailable`, not `no-leader`.
- Wrong reads keep the time at which they were first named.
- Two leaders at the opening no longer erase the start of load, which had skipped the plan's faults.
- A node's saved progress has a checksum.

Load

- Small, hot banks hold their rate on the reference store. An adapter can offer the same with `Store.takesChains`, which `doctor` checks.
- Losing the lead auditor no longer stalls transfers.

The reference store

- A failed write on the commit leader no longer ends the run.
- Commits resume sooner after the leader is killed, paused or cut off.
- If one commit node goes down and then the remaining follower, commits go on when either returns with a disk that is not empty.
- A restarted storage node answers only once it has caught up with the commit leader, and fewer transfers are refused while a primary is away.
