# Journal

One entry for each decision: the problem, the options, and what failed. An entry tells how things stood when it was written, and its
figures are of that code. [The manual](../README.md#manual) describes today's product. **Replaced** marks a design that is no longer in use.

## The audit

| entry | decision | since then |
|---|---|---|
| [One audit](one-audit.md) | A commit is known by its receipt, heartbeats are the clock, and rows are captured before they are judged. | |
| [Witnesses](witnesses.md) | One function gives the verdict, and a pass must cover every node's marks. | |
| [Gaps in history](gaps-in-history.md) | The store's own tokens tell a replaced history from a lost one, and gaps are computed. | |
| [Copies off the chain](copies-off-the-chain.md) | A copy that shows no more heartbeats is read as it is now. | |
| [Grouping by flow](grouping-by-flow.md) | Anomalies join across copies only where the same error was carried. | |
| [Reads are owed](reads-are-owed.md) | Reading is a fact, sliced by the measured load. | |
| [Both paths](both-paths.md) | A SQL table is read by its index and by a scan, in one transaction. | |
| [Values never had](values-never-had.md) | A follower in no known order fails for a value that the store never had. | |
| [The audit sets the pace](pace.md) | Load is granted by the audit's progress, and the leader reads no rows. | |
| [Wrong reads with no past](reads-with-no-past.md) | The audit confirms the reads that a worker can only doubt. | |
| [Cells](cells.md) | Each log group has a deputy, which polls, joins and settles it. | |
| [Reading by cell](reading-by-cell.md) | Each shard of each copy has a reader of its own, and the leader has none. | |
| [Relayed auditors](relayed-auditors.md) | In a large run the leader sends its news only to the candidates. | |
| [Kinds of copy](kinds-of-copy.md) | Decorators make every copy look like a member with history and old reads. | |
| [Reads as evidence](reads-as-evidence.md) | Every partition is read all the time, whoever leads. | |
| [Leadership](audit-leadership.md) | No consensus: a leader stays until it is silent, and facts merge in any order. | Its probes on the leader are **replaced** by [reads as evidence](reads-as-evidence.md), and its search by [one audit](one-audit.md). |
| [Bank workloads and bisection](bank-workloads-and-bisection.md) | Tally every commit; bisecting on the sum blames the wrong one. | The search by version is **replaced** by [one audit](one-audit.md), and point reads by [kinds of copy](kinds-of-copy.md). |
| [Blame](blame.md) | One judge over all copies' rows at one version, with the log. | **Replaced** by [one audit](one-audit.md#blame). |
| [The ledger check under partitions](ledger-check-under-partitions.md) | Compare tallies of the log, and set aside the windows that cannot clear. | **Replaced** by the join of [one audit](one-audit.md#the-ledger-check). |
| [Only a known start](only-a-known-start.md) | A commit is named only where its place is known; otherwise a finding has bounds. | |
| [Slots across a gap](slots-across-a-gap.md) | The slots' fingerprint is carried across a gap in every history. | |
| [One member goes back](a-member-goes-back-alone.md) | A member is held against what it had shown. | |
| [A history is not the rows](read-before-blaming.md) | A write is called missing only once its row has been read. | |
| [What a follower can hide](what-a-follower-can-hide.md) | Four cases that no observer can know are stated as not checked. | |
| [Facts cost what changed](facts-cost-what-changed.md) | Facts travel in slices that are hashed once, and a fault is one record. | |
| [Large banks](large-banks.md) | The feed's owner lends its changes, so that all auditors scan. | |
| [A plan's own checks](own-checks.md) | A failed query gives rows and bounds, and names no commit. | |
| [Cheaper reading](cheaper-reading.md) | What each change to the readers and to listing history gained. | |

## Workers and the intent log

| entry | decision | since then |
|---|---|---|
| [Streams as byte prefixes](log-streams-as-byte-prefixes.md) | Every copy of a stream is a prefix of the same bytes. | Its watermarks and tallies are **replaced** by [the log by sequence number](log-by-sequence-number.md). |
| [The log by sequence number](log-by-sequence-number.md) | Read the log by stream and sequence, and count a loss from running totals. | |
| [Lost log disks](log-lost-disks.md) | An empty node counts as wiped until told otherwise, and no stream id comes twice. | |
| [The log's speed](log-speed.md) | Send fewer messages; they cost more than records. | Measured before [the log by sequence number](log-by-sequence-number.md). |
| [Late replies](late-replies.md) | A call reads its socket once more before it times out. | Extended by [replies on disk](replies-on-disk.md). The miss that it leaves open led to [reads as evidence](reads-as-evidence.md). |
| [Replies on disk](replies-on-disk.md) | A reply goes to the worker's own disk first. | |
| [Rounds and pacing](worker-rounds.md) | Transfers go in rounds, sized to the rate and the bank. | |
| [Chained transfers](chained-transfers.md) | An account may commit many times for one read. | |
| [100,000 workers](many-workers.md) | Beyond 2,048, workers share streams. | |
| [Dating commits](dating-commits.md) | Workers date their commits, and pauses and outages are the gaps. | |
| [A fast start](fast-start.md) | The first rate follows from the machines, and readers that fall behind lower it. | |
| [Fees and repeats](fees-and-repeats.md) | A fee is a third leg of one receipt. A repeat commits only where its original has. | |

## Stores and adapters

| entry | decision | since then |
|---|---|---|
| [The adapter interface](adapter-interface.md) | Conditional writes on numbered keys, in columns. | Extended by [kinds of copy](kinds-of-copy.md). |
| [Kinds of store](kinds-of-store.md) | Hosted or external is decided once for each stage. | |
| [The remote protocol](remote-protocol.md) | HTTP and JSON, with one program for each node. | |
| [History from etcd and MongoDB](real-store-history.md) | Feeds stay open, each with a cache. | Extended by [abandoned branches](abandoned-branches.md). |
| [Abandoned branches](abandoned-branches.md) | A cache is dropped whenever the store may have gone back. | |
| [What etcd and MongoDB are held to](real-store-promises.md) | Conditions compare values, not revisions. | |
| [No harm to a cluster](no-harm-to-a-cluster.md) | Measure etcd's quota before writing, and leave nothing behind in MongoDB. | |
| [PostgreSQL's history](postgresql-history.md) | One slot marks the pin, and readers stream from temporary copies of it. | |
| [PostgreSQL's failover](postgresql-failover.md) | Every member starts as a standby, and the launcher holds the elections. | |
| [The history cache](history-cache.md) | History leaves the cache behind its slowest live reader. | |
| [PostgreSQL's feed](postgresql-feed.md) | How 80,000 commits a second are read. | |
| [Shared SQL clusters](shared-sql-clusters.md) | A plan that would harm other tenants is refused before any write. | |
| [Keys for throwaway clusters](throwaway-cluster-keys.md) | Each has a random login, and no capability. | |
| [Secrets in plans and logs](secrets-in-plans-and-logs.md) | Passwords stay where they were given. | |
| [Galera's binlog](galera-binlog.md) | A position is a GTID, and a crash is a break in a node's history. | |
| [A history that is gone for good](history-gone-for-good.md) | The adapter begins a new one where it may; otherwise the rows are read as they are. | |
| [What the binlog's library cannot decode](binlog-undecodable.md) | It is a doubt, unless it is known to be another tenant's. | |
| [A balancing endpoint](balancing-endpoint.md) | It is refused at the start; later, each connection is asked who it is. | |
| [A team's own ledger](own-ledger.md) | How a payment reaches a team's function through a pooler, and how just what its setup made is removed. | |
| [A cluster under Patroni](patroni.md) | A subreaper keeps Patroni's server in its member, and an early Patroni gets etcd's v2 API. | |
| [PostgreSQL's history is its WAL](postgresql-history-is-the-wal.md) | What a slot or publication lacks is read from the raw WAL. | |

## Faults, the launcher and reports

| entry | decision | since then |
|---|---|---|
| [Faults on real stores](real-store-faults.md) | Partitions go through relays that ask the kernel who is calling. | Its results are of the audit that [one audit](one-audit.md) **replaced**. |
| [Power loss and other faults](fault-actions.md) | A node's disk is an ext4 image that is shut down without a flush. | |
| [Faults that are seen](faults-that-are-seen.md) | A command's fault counts once the member stops, restarts or loses the lead. | |
| [Orphaned nodes](orphaned-nodes.md) | A shell that waits on a pipe ends the nodes of a killed launcher. | |
| [Free ports](free-ports.md) | A launcher holds a block of ports below the outgoing range. | |
| [Node start-up](node-start-up.md) | What fifteen JVMs cost, and which options help. | Revised by [light runs](light-runs.md). |
| [Light runs](light-runs.md) | Small plans compile earlier. | |
| [A fleet with no coordinator](fleet-without-a-coordinator.md) | Placement and faults follow from the plan alone. | |
| [Hunting](hunting.md) | A campaign draws moves of faults that meet at a bad moment, and a failure is shrunk by running it again. | |
| [The page of a failure](failure-page.md) | Everything is told from the commit on; workers remember who acknowledged it. | |
| [The report's timeline](report-timeline.md) | Neighbouring samples merge, and keep their worst readings. | |
| [Mask before writing](mask-before-writing.md) | Children write to a file with no name, and the launcher copies it masked. | |
| [Ownership outside the folder](ownership-outside-the-folder.md) | What a run holds and owes is in the user's note, the process table and the store. | |
| [Holds](holds.md) | A fault lasts until the store reacts, and a campaign is a list of moves. | |
| [Outages and trends](outages-and-trends.md) | A trickle dates an outage's end, and a trend ignores what is within a figure's resolution. | |
| [The waits of a short run](waits-of-a-short-run.md) | Nothing waits for commit nodes to close; what an idle harness does. | |

## The reference store

| entry | decision | since then |
|---|---|---|
| [The multi-version table](multi-version-table.md) | Current rows, and a log of changes with their earlier values. | |
| [The commit pipeline](commit-pipeline.md) | Four Raft entries in flight. | |
| [Failover](commit-failover.md) | Followers ask a silent leader, and do not wait for Raft's timer. | |
| [Commit node restarts](commit-node-restarts.md) | After any start, a node asks its peers before it votes. | |
| [Trimming the commit log](commit-log-trimming.md) | Snapshot an old state, behind every storage node. | |
| [Pins with nodes away](pins-with-nodes-away.md) | Pins are sent again until each node has them, and collection waits. | |
| [Bugs in the commit tier](commit-bugs.md) | Orders and strikes travel in the commit log. | |
| [Bugs across shards](bugs-across-shards.md) | A bug is a function of the commit stream, the same on every shard. | |
| [Going back](reference-store-goes-back.md) | Versions only rise inside, and clients are shown positions. | |

## Testing Ledgerwatch itself

| entry | decision | since then |
|---|---|---|
| [The campaign](campaign.md) | One judge holds each report against what was planted. | |
| [The seeded simulation](seeded-simulation.md) | The real classes run on a simulated clock, network and disks. | |
| [Simulating whole runs](whole-run-simulation.md) | The real audit runs in the simulation, against a store that records what it did. | |
| [Tests that race](tests-that-race.md) | A test ends the load itself, and is tried on slow machines. | |
| [Rare seeds](rare-seeds.md) | A schedule that fails once in 1,000 is mended at its cause. | |
| [The promise check](independent-promise-check.md) | The promises are checked from outside, with none of the harness's code. | |
| [One queue for all tests](one-test-queue.md) | The suite builds once, and gives each job the cores that it needs. | |

## Measurements

Unless an entry says otherwise, these were made with the audit that [one audit](one-audit.md) replaced. [Performance](../docs/performance.md) has the current figures.

| entry | question |
|---|---|
| [Compilers](compilers.md) | What do thirty JVMs spend on compiling? |
| [Small machines](small-machines.md) | Why did real stores collapse on two cores? |
| [Ceilings of real stores](real-store-ceilings.md) | How near to a bare client can a run on etcd, MongoDB or Galera get? |
| [A slow takeover](slow-takeover.md) | Why did a fleet take 52 s to report a bug? |
| [The figures against release 0.2.0](figures-against-0.2.0.md) | What did the new verdict, the pacing and the added reading cost in speed? |
| [The figures of release 0.1.0](figures-of-0.1.0.md) | How fast was the first release, how soon did it name a bug, and what did it miss? |
| [The first run](first-run.md) | What did the first whole version do, and how fast? |
| [Throughput](throughput.md) | What limits the top rate? |
| [Fleet scaling](fleet-scaling.md) | How does a fleet scale, and where does it stop? |
| [A night](a-night.md) | Does anything grow over 1.7 billion transfers? |
| [A thousand machines](thousand-machines.md) | Do the promises hold with a third of a large fleet away? Measured on 500, with the present audit. |
| [The cost of ending the wrong answers](cost-of-ending-wrong-answers.md) | How much slower than 0.3.0 is the present audit? |

## Bugs

One entry for each: who found it, how it showed, its cause, the fix and its test. [The known issues](../docs/known-issues.md) list those that are still open.

- [A run ended before its kept log was copied](archive-not-awaited.md)
- [`bad_at` was a version that was right](bad-at-before-the-commit.md)
- [`bad_at` was a version that was right](bad-at-in-a-gap.md)
- [`balances` could not read PostgreSQL or MariaDB](balances-with-no-past.md)
- [The binlog client printed its progress on the terminal](binlog-client-noise.md)
- [Findings on a borrower claimed more than its history can show](borrower-claims-too-much.md)
- [A loss was placed at a version that was never lost](bounds-before-the-loss.md)
- [`campaign` ran nothing on a plan of eight hours](campaign-long-plan.md)
- [A campaign that filled its disk hid its failure](campaign-on-a-full-disk.md)
- [`collect` did not say why a launcher had given up](collect-dropped-the-reason.md)
- [`collect` passed a night whose load never began](collect-mixed-nights.md)
- [`collect` needed the hosts' jars](collect-needed-the-jars.md)
- [`collect` said that a folder of 0.2.0 had lost all its history](collect-old-folder.md)
- [`collect` passed a run whose launcher was killed](collect-passed-killed-launcher.md)
- [A commit with no receipt was a stray write and a lost transfer](commit-with-no-receipt.md)
- [After one `restore`, every later crash of that node was excused](crash-after-restore.md)
- [A worker that could not hear kept a sound run from closing](deaf-worker.md)
- [The launcher's deeds](deeds.md)
- [An ordered follower was accused of deleting rows](deleted-rows-on-an-ordered-follower.md)
- [The server's digest was believed](digest-of-the-server.md)
- [`doctor` called a sound standby broken](doctor-holds-up-a-standby.md)
- [An earlier run's receipt came late, and the store was blamed](earlier-receipt-comes-late.md)
- [A credit too high by 2^61 - 1 passed the commit check](error-of-the-prime.md)
- [The guards for etcd 3.5 and 3.6, held against the source](etcd-guards-against-source.md)
- [etcd: a low `--max-txn-ops` made a sound run inconclusive](etcd-small-transactions.md)
- [etcd: a token with no login was never sent](etcd-token-alone.md)
- [`doctor` failed on an etcd whose tokens expire](etcd-token-expires.md)
- [An exact loss can still be a few transfers short](exact-loss-short-of-doubts.md)
- [A failover whose command only failed was listed as applied](failed-failover-counts.md)
- [A fault that struck after the last audit counted](fault-after-the-last-audit.md)
- [A fleet passed, and listed a fault that never ran](fault-that-never-ran.md)
- [Figures that claimed too much](figures-past-the-bad-commit.md)
- [A copy that was seen to lack a loss became "not examined"](first-lost-transfer-changed.md)
- [A follower that was just as wrong was cleared](follower-cleared-across-a-gap.md)
- [An atomic follower that reloaded its rows was accused](follower-reloads-its-rows.md)
- [A follower went unread while the first member was away](follower-unread-while-its-lender-is-away.md)
- [A follower failed for the accounts of an earlier run](follower-with-a-larger-bank.md)
- [`clean` deleted other people's rows under a marked prefix](foreign-rows-under-a-marked-prefix.md)
- [A worker on a full disk deleted its replies](full-disk-deleted-replies.md)
- [Full disks made the reference store throw its commits away](full-disk-empties-commit-log.md)
- [Bounds stood still while Galera's first node was away](galera-bounds-while-first-node-away.md)
- [`clean` and `doctor` dropped other people's data on MariaDB](galera-clean-drops-others.md)
- [A colon in the run's folder stopped a throwaway Galera cluster](galera-colon-in-folder.md)
- [The break at a Galera node's crash hid commits](galera-commits-in-a-break.md)
- [A Galera node that goes on in GTID domain 0](galera-domain-zero.md)
- [An edit that its own node did not log as rows was blamed on the others](galera-edit-in-other-format.md)
- [An edit on one Galera node passed if it was undone](galera-local-edit-undone.md)
- [A deleted binlog passed as a state transfer](galera-lost-binlog.md)
- [A node that stopped replicating its writes got the others blamed](galera-replication-off.md)
- [A server's defaults for sessions stopped a sound run](galera-session-defaults.md)
- [Another database's row stopped the audit](galera-tenant-rows.md)
- [Upkeep of the run's tables on MariaDB](galera-upkeep.md)
- [An `aborted-commit` on a restored Galera node gets only bounds](galera-voted-out-bounds.md)
- [A false `wrong-read` on Galera](galera-wrong-read-in-upkeep.md)
- [`good_through` lay past a loss when every disk went back](good-through-past-a-loss.md)
- [An atomic follower that groups commits was accused](grouped-commits-on-a-follower.md)
- [A sound read was called wrong when the store applied differences](guessed-leg.md)
- [Half a fleet outlasted its run, and drew the next night in](half-a-fleet-outlasts-its-run.md)
- [A heartbeat was named as the bad commit](heartbeat-named-as-the-bad-commit.md)
- [With no row history and own positions, a heartbeat was named](heartbeat-named-without-row-history.md)
- [A lost heartbeat hid behind ones that nobody heard of](heartbeats-hide-behind-unheard-ones.md)
- [`history` was short, and did not say so](history-silently-short.md)
- [A host that stood still went on with a run that had ended](host-that-outlasts-its-run.md)
- [With no row history, a commit that replaced a damaged row was named](innocent-commit-over-damage.md)
- [An interrupt left a user's member paused](interrupt-left-faults.md)
- [Junk in one member's slots was blamed on the others](junk-slots-blamed-the-others.md)
- [A kill was taken for a state that lasts](kill-taken-for-a-lasting-state.md)
- [A killed campaign's run went on](killed-campaign.md)
- [A stall that began with a killed harness passed](killed-harness-in-no-pause.md)
- [Hosts that started two minutes apart ended the run](late-hosts.md)
- [Late legs got a second entry, and a swap a number with no owner](late-leg-second-entry.md)
- [Late word of an earlier commit splits one stall in two](late-word-splits-a-pause.md)
- [A later commit was proven first](later-commit-proven-first.md)
- [The launcher's memory on Galera](launcher-memory-on-galera.md)
- [A lie that is told to a paused worker is reported only when it wakes](lie-to-a-paused-worker.md)
- [The limits that can end in a pass](limits-that-can-pass.md)
- [A Persian locale stopped a run](locale-digits.md)
- [A log node crashed when it returned to a log that was begun anew](log-begun-anew.md)
- [A pause far longer than `max_pause` passed](long-pause-passed.md)
- [A loss among unanswered transfers was called exact](loss-among-unanswered-transfers.md)
- [A loss was counted again from one member](loss-counted-again-from-one-member.md)
- [A lost amount stopped at 2^63 - 1, and was called exact](lost-amount-too-large.md)
- [The amount of a loss could wrap round](lost-amount-wrapped.md)
- [A dropped commit has no version where replies give none](lost-commit-with-own-positions.md)
- [A heartbeat that a restore took was blamed on one copy](lost-heartbeat-blamed-on-one-copy.md)
- [A MariaDB follower refused `atomic`](mariadb-follower-atomic.md)
- [A sound MariaDB follower in Aria failed as `damaged-row`](mariadb-follower-in-aria.md)
- [A MariaDB replica that lost rows and halted on them was only inconclusive](mariadb-replica-halted.md)
- [Hiding a secret broke the plan and the report in the evidence](masking-breaks-evidence.md)
- [A member with damaged receipts passed](member-receipts-damaged-at-rest.md)
- [Rows that came again in a merged batch were called misplaced](merged-redelivery.md)
- [A misplaced commit's own write was given as the right balance](misplaced-write-called-right.md)
- [MongoDB 6.0 hid what `applyOps` wrote](mongodb-apply-ops.md)
- [Rows that a MongoDB `$out` or rename brought were never checked](mongodb-collection-replaced.md)
- [`MongoHistoryIT` and `EtcdHistoryIT` failed on a starved machine](mongodb-history-test-when-starved.md)
- [A restart of MongoDB 6.0 left commits checked by snapshot only](mongodb-restart-of-six.md)
- [MongoDB's history missed damage that the next commit overwrote](mongodb-shared-read.md)
- [A wiped MongoDB set never formed again](mongodb-wiped-set-never-formed.md)
- [Time in which no transfer committed counted as load](no-commit-counted-as-load.md)
- [With no locale, a folder with an accent could not be used](no-locale.md)
- [A restore of etcd gave two missing commits for one loss](one-lost-transfer-two-entries.md)
- [Four seeds still give a wrong entry or figure](open-seeds.md)
- [An ordered follower dropped a leg, and a later write hid it](ordered-follower-drops-a-leg.md)
- [`--out link/../night` wrote over an earlier run's report](out-through-a-link.md)
- [Under overload the rate dipped below a third of what the audit could carry](overload-cut-too-deep.md)
- [Ledgerwatch's own follower believed a scan of another version](own-follower-scan-position.md)
- [A partition that never happened was reported as applied](partition-on-full-disk.md)
- [A wrong piece of a snapshot was dropped with the rest](piece-of-a-collected-snapshot.md)
- [A throwaway PostgreSQL did not start in a folder with an accent](postgresql-accented-folder.md)
- [Another user's ordinary work stopped the run](postgresql-busy-tenant.md)
- [An error was taken for an abort of the commits before it](postgresql-error-after-commit.md)
- [The commits around a promotion got only a snapshot](postgresql-gap-after-promotion.md)
- [A cancelled guard left a killed run's slot for ever](postgresql-guard-cancelled.md)
- [A commit that is lost before it is decoded has only bounds](postgresql-loss-not-decoded.md)
- [An open `GRANT` on columns stopped the audit](postgresql-open-grant.md)
- [The run's own new slot excused lost history](postgresql-own-new-slot.md)
- [A prepared transaction held the run up after a promotion](postgresql-prepared-over-promotion.md)
- [A publication that was altered and put back gave a false finding](postgresql-publication-put-back.md)
- [After `pg_resetwal`, a later commit was called the first](postgresql-reset-brings-rows-back.md)
- [Two table rewrites could make money and take it back unseen](postgresql-rewrite-round-the-history.md)
- [A table rewrite looked like a wrong read](postgresql-rewrite-under-snapshot.md)
- [A run and `clean` deleted other people's rows on PostgreSQL](postgresql-rows-of-others.md)
- [A restart soon after a kill left the run's slot for ever](postgresql-slot-after-restart.md)
- [A loss of thousands of transfers was counted as 0, and blamed on sound standbys](postgresql-slot-ahead-of-server.md)
- [A tenant's slot on a standby was fed the run's rows](postgresql-slot-on-standby.md)
- [A deposed leader's hold paused the load after a promotion](postgresql-stale-hold.md)
- [Commits that waited for a standby took every connection](postgresql-stalled-commits.md)
- [A reader's successor was overtaken, and the feed ended](postgresql-successor-overtaken.md)
- [Upkeep near a switchover made a sound run inconclusive](postgresql-upkeep-near-a-switchover.md)
- [A loss of power failed beside another mount namespace](power-loss-beside-a-mount-namespace.md)
- [The promise check did not know a lost commit's LSN](promise-check-missed-a-position.md)
- [The reaper crashed if the run's folder was deleted](reaper-without-a-folder.md)
- [A receipt in the wrong row passed](receipt-in-the-wrong-row.md)
- [A receipt that every copy lost in a gap passed](receipt-lost-in-a-gap.md)
- [An earlier run's receipts stood for this run's](receipts-of-an-earlier-run.md)
- [A refused rejoin erased a host's violation](rejoin-erases-a-violation.md)
- [A first host that crashed never undid its fault, and ran old commands again](rejoin-forgot-its-commands.md)
- [A host that restarted at once was told that a run was under way](rejoin-while-the-reaper-works.md)
- [A `command` adapter that hung was never started again](remote-program-hangs.md)
- [Replies of a remote adapter that were out of range were believed](remote-replies-out-of-range.md)
- [A MongoDB member that keeps restarting stays unverified](restarting-member-backlog.md)
- [A restore ran after its backup had failed, or right behind a slow one](restore-without-its-copy.md)
- [Nights of one plan were taken for one run](run-identity.md)
- [The search waited by the wall clock](search-by-the-wall-clock.md)
- [One skipped commit gave a second entry on a borrower](second-entry-on-a-borrower.md)
- [A secret stayed in a log while its command ran](secret-in-a-running-log.md)
- [A loss began with a settled transfer, and a later commit was proven first](settled-commit-lost-first.md)
- [A loss on MongoDB was named seconds too late](settled-loss-named-late.md)
- [`shrink` said "not reproduced" of plans that it never ran](shrink-of-refused-plans.md)
- [A borrower's skipped commit could be overwritten before it was looked for](skip-overwritten-on-a-borrower.md)
- [An etcd member that skipped entries got the sound copies blamed](skipping-member-never-compared.md)
- [With every auditor on a slow link, the slots were never read](slow-answers-never-awaited.md)
- [A leader behind a slow link listed pauses that did not happen](slow-leader.md)
- [A slow replay on an ordered follower was a wrong read](slow-replay-accused.md)
- [Damage at rest is reported late when scans are slow](slow-scans-report-late.md)
- [A storage node behind a slow link never got another commit](slow-storage-node.md)
- [A slow node was worse than a dead one](slow-taken-for-silent.md)
- [A small history budget stopped a run for good](small-history-budget-deadlock.md)
- [A spare reaper gave up, and left a paused node](spare-reaper-ends-itself.md)
- [A split brain was called a missing marker on every copy](split-behind-shared-markers.md)
- [With no row history, a split brain was blamed on the side that stayed](split-without-row-history.md)
- [A wrong read of a whole second can be missed](starved-readers.md)
- [A stream id came twice when the log and a worker went back together](stream-id-twice.md)
- [Closures and dead slots grow with each stream](streams-leave-remains.md)
- [A subscriber left out updates, and the run passed](subscriber-drops-updates.md)
- [`clean` freed the prefix of a suspended run](suspended-run-lost-its-prefix.md)
- [A switchover that came too soon made a sound run inconclusive](switchover-too-soon.md)
- [A store drops its tail with no crash, while a worker is wiped](tail-dropped-beside-a-wipe.md)
- [Any local user could write to a throwaway etcd](throwaway-etcd-open.md)
- [Time with no leader was in no pause](time-with-no-leader.md)
- [An etcd token was not among the known secrets](token-file-not-hidden.md)
- [A window waited for an abort that the log had let go](trimmed-abort.md)
- [A torn loss was called exact if its balances went unchecked](unchecked-survivors.md)
- [An undo was not run because its log could not be opened](undo-needed-its-log.md)
- [A fleet's messages could be changed on their way](unsigned-fleet-traffic.md)
- [`verified_through` goes past a damaged receipt](verified-past-a-damaged-slot.md)
- [A fleet passed after an outage longer than `max_pause`](whole-fleet-outage.md)
- [A window that was read across a restore placed a loss too late](window-read-across-a-restore.md)
- [A worker that was wiped near a store's election ended a sound run as `replies-lost`](wipe-near-an-election.md)
- [A wrong listing stood as a wrong commit](wrong-listing-never-asked-again.md)
- [A wrong opening snapshot was dropped, and the run passed](wrong-opening-dropped.md)
- [A follower with borrowed history could hold any wrong receipt](wrong-receipts-on-a-borrower.md)
- [A sound borrower was blamed for its lender's fault](borrower-blamed-for-its-lender.md)
- [A storage node that was behind passed its history budget](budget-passed-in-one-reply.md)
- [What fresh seeds of the loss schedules showed](sweep-of-losses.md)
- [A read that was rolled back dated damage before it came](rolled-back-read-dated-early.md)
- [Wrong entries: lost receipts, table swaps, and a heartbeat in no log](damage-at-rest-in-one-entry.md)
- [A reader's objection came after the verdict](objection-behind-its-tally.md)
