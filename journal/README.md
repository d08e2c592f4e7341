# Journal

One entry for each decision: the problem, the options, and what failed. An entry tells how things stood when it was written, and its
figures are of that code. [The manual](../README.md#manual) describes today's product. **Replaced** marks a design that is no longer in use.

## The audit

| entry | decision | since then |
|---|---|---|
| [One audit](one-audit.md) | A commit is known by its receipt, heartbeats are the clock, and rows are captured before they are judged. | |
| [One package for the workload](workload-seam.md) | Checks ask an operation for its legs, and the bank for its rules. | |
| [Many legs, holds and shared limits](operations.md) | An absent hold is shown to every check as a balance of 0. A limit is checked backwards from each snapshot. | |
| [A count says "at least"](counts-say-at-least.md) | A loss is not called exact where disks may have gone back together, or the slots may be an earlier run's. | |
| [Whose outage](whose-outage.md) | Heartbeats that commit refute the word of a node that was cut off. | |
| [Whole outages](whole-outages.md) | Only an acknowledgement parts two outages. | |
| [The last call in a busy fleet](last-call-in-a-fleet.md) | Only a few silent auditors are asked again at a time. | |
| [A leader that is too busy to close](a-busy-leader.md) | Fences, settlements and first lists no longer reach the leader again and again, and a busy leader keeps the lead. | |
| [Witnesses](witnesses.md) | One function gives the verdict, and a pass must cover every node's marks. | |
| [Gaps in history](gaps-in-history.md) | The store's own tokens tell a replaced history from a lost one, and gaps are computed. | |
| [Copies off the chain](copies-off-the-chain.md) | A copy that shows no more heartbeats is read as it is now. | |
| [Grouping by flow](grouping-by-flow.md) | Anomalies join across copies only where the same error was carried. | |
| [Reads are owed](reads-are-owed.md) | Reading is a fact, sliced by the measured load. | |
| [Read means read back](read-means-read-back.md) | Unread time runs to the read-back, and time that was passed over is withdrawn. | |
| [Both paths](both-paths.md) | A SQL table is read by its index and by a scan, in one transaction. | |
| [Values never had](values-never-had.md) | A follower in no known order fails for a value that the store never had. | |
| [The audit sets the pace](pace.md) | Load is granted by the audit's progress, and the leader reads no rows. | Its controller is replaced by the next. |
| [One rule for the pace](one-controller.md) | Each stage allows what it carries, times its goal, over its wait. Work in flight follows the distance. | |
| [Wrong reads with no past](reads-with-no-past.md) | The audit confirms the reads that a worker can only doubt. | |
| [Cells](cells.md) | Each log group has a deputy, which polls, joins and settles it. | |
| [Reading by cell](reading-by-cell.md) | Each shard of each copy has a reader of its own, and the leader has none. | |
| [Relayed auditors](relayed-auditors.md) | In a large run the leader sends its news only to the candidates. | |
| [Kinds of copy](kinds-of-copy.md) | Decorators make every copy look like a member with history and old reads. | |
| [Kafka topics](kafka-topics.md) | One node rebuilds the commits from order and counts, with no clock, and keeps their rows. | |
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
| [Slow scans in slices](slow-scans-in-slices.md) | A slow snapshot is read in a fixed order, and each slice is judged as it comes. | |
| [A plan's own checks](own-checks.md) | A failed query gives rows and bounds, and names no commit. | |
| [Checks run as the ledger's role](checks-run-as-the-role.md) | On PostgreSQL no check ever has the login's rights, and one that would see fewer rows is refused. | |
| [Cheaper reading](cheaper-reading.md) | What each change to the readers and to listing history gained. | |
| [Own rows, and one tally](own-rows-and-one-tally.md) | What sending a shard only its rows, and tallying equal histories once, gained. | |
| [The path of a row](path-of-a-row.md) | Text is parsed once or not at all, equal answers are tallied once, and twice as much is in flight. | |
| [Fences at top speed](fences-at-top-speed.md) | A fence is dated by the poll that told of it, so the batches of an outage share one heartbeat. | |

## Workers and the intent log

| entry | decision | since then |
|---|---|---|
| [Streams as byte prefixes](log-streams-as-byte-prefixes.md) | Every copy of a stream is a prefix of the same bytes. | Its watermarks and tallies are **replaced** by [the log by sequence number](log-by-sequence-number.md). |
| [The log by sequence number](log-by-sequence-number.md) | Read the log by stream and sequence, and count a loss from running totals. | |
| [Lost log disks](log-lost-disks.md) | An empty node counts as wiped until told otherwise, and no stream id comes twice. | |
| [The log's protocol](log-protocol.md) | Opening, sealing and catching up, with the reason for each step. | |
| [Stints](stints.md) | A worker goes on in an old stream, so that faults add no slots and no closures. | |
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
| [Positions from GTIDs](gtid-positions.md) | A position follows from the size of the executed set, and the GTID is its label. | |
| [Failover with replicas](mysql-failover.md) | Only replicas that kept their relay logs choose a source, and a member is closed until it has been compared. | |
| [Shards](shards.md) | A copy is one member of each shard, and history comes from the oplogs. | |
| [The store's own total](own-total.md) | Each copy sums the bank in one snapshot, as an application would. | |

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
| [Naming an unread commit](naming-an-unread-commit.md) | A commit that is lost before its WAL is read keeps its bounds; five ways to name it were weighed. | |
| [Warm seeds](warm-seeds.md) | A campaign keeps its launchers and nodes from one run to the next, if each can show that the last run left nothing in it. | |
| [Faults an hour](faults-an-hour.md) | Warm nodes inline and use huge pages, and keep the quick compiler. A campaign reaches 1.9 times the faults of 0.5.0, not three. | |
| [Short runs, campaigns and `doctor`](short-runs.md) | Less hashing and compiling at the start, and runs that overlap; a quicker opening and shorter queues are not in the product. | |
| [The waits of a short run](waits-of-a-short-run.md) | Nothing waits for commit nodes to close; what an idle harness does. | |
| [Deeds](deeds.md) | What a launcher does to a node is recorded, and counts only by that record. | Made one record for each fault by [facts cost what changed](facts-cost-what-changed.md). |
| [A run's identity](run-identity.md) | Each run has an identity, so that no host, folder or prefix of one night counts in another. | |

## The reference store

| entry | decision | since then |
|---|---|---|
| [The multi-version table](multi-version-table.md) | Current rows, and a log of changes with their earlier values. | The log is now [kept encoded](path-of-a-row-in-the-store.md). |
| [The path of a row in the store](path-of-a-row-in-the-store.md) | History is kept as it is sent, the sequencer only checks conflicts, and the relative style needs no table. | |
| [The last step towards twice the rate](twice.md) | A large machine's nodes get larger young heaps, more compilers and more in flight. | |
| [The commit pipeline](commit-pipeline.md) | Four Raft entries in flight. | Now [sixteen](twice.md). |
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
| [What is left of speed](what-is-left-of-speed.md) | Where do a short run, an idle harness and six cores still spend their time? Measured with the present audit. |
| [Figures before 0.4.0](figures-before-0.4.0.md) | What did real stores, large banks and fleets measure on the builds around 0.3.0? |
| [Figures of 0.2.0](figures-of-0.2.0.md) | What did the full load, overload, stalls and a night measure? |
| [Ceilings of real stores](real-store-ceilings.md) | How near to a bare client can a run on etcd, MongoDB or Galera get? |
| [Findings on SQL stores](findings-on-real-stores.md) | Does the commit that is named match the store's own log, and how soon is it named? Measured with the present audit. |
| [A slow takeover](slow-takeover.md) | Why did a fleet take 52 s to report a bug? |
| [The figures against release 0.2.0](figures-against-0.2.0.md) | What did the new verdict, the pacing and the added reading cost in speed? |
| [The figures of release 0.1.0](figures-of-0.1.0.md) | How fast was the first release, how soon did it name a bug, and what did it miss? |
| [The first run](first-run.md) | What did the first whole version do, and how fast? |
| [Throughput](throughput.md) | What limits the top rate? |
| [Where the time goes](where-the-time-goes.md) | On 300 and 500 machines, how long is each phase, and what do the machines wait for? |
| [Fleet scaling](fleet-scaling.md) | How does a fleet scale, and where does it stop? |
| [A night](a-night.md) | Does anything grow over 1.7 billion transfers? |
| [A thousand machines](thousand-machines.md) | Do the promises hold with a third of a large fleet away? Measured on 500, with the present audit. |
| [A third cut off at speed](a-third-cut-off-at-speed.md) | History in hand has a bound, each fence reaches the leader once, and a busy leader takes no rows. | |
| [Commit groups](commit-groups.md) | How can the reference store outgrow one commit leader? One resolver sees only keys, and several Raft groups log the rows. |
| [The cost of ending the wrong answers](cost-of-ending-wrong-answers.md) | How much slower than 0.3.0 is the present audit? |
| [One migration for old files](one-migration.md) | Where do the fields that an earlier release lacks get their values? In a table by record, which a test holds against every release. |

## Since 0.4.0

- [A borrower beside a faulty lender](borrower-beside-a-faulty-lender.md)
- [A stricter oracle, and what it did not delete](a-stricter-oracle.md)
- [Four harms that stay open](harms-that-stay.md)
- [Notes of a run's start on MySQL and MariaDB](notes-of-the-start.md)
- [A second review of changed tests](second-review-of-changed-tests.md)
- [A third review of changed tests](third-review-of-changed-tests.md)
- [A fourth review of changed tests](fourth-review-of-changed-tests.md)
- [A fifth review of changed tests](fifth-review-of-changed-tests.md)
- [A sixth review of changed tests](sixth-review-of-changed-tests.md)
- [A seventh review of changed tests](seventh-review-of-changed-tests.md)
- [Confining a setup on MySQL and MariaDB](confining-a-mysql-setup.md)
- [What the owed checks and saved suspicions cost](cost-of-owed-checks.md)
- [PostgreSQL itself confines a setup and its ledger](postgresql-ledger-role.md)
- [Are the changed tests still strict?](review-of-changed-tests.md)
- [A read that looks wrong is a saved suspicion](suspicions.md)
- [A campaign draws ingredients](ingredients.md)
- [Ingredients on MySQL, MariaDB, etcd and MongoDB](ingredients-on-other-stores.md)
- [More of each manual, and a draw that remembers](wider-ingredients.md)
- [Measuring campaigns on published bugs](real-bugs-measured.md)
- [A shrink that uses what the finding says](shrink.md)
- [Statements, and tables with rules of their own](statements-and-further-tables.md)
- [Answers in hand](answers-in-hand.md)
- [The balances that workers are given](workers-balances.md)
- [Rivals that race](rivals-that-race.md)
- [Naming the first commit that a rebuilt or restored copy has lost](commits-lost-across-a-break.md)
- [What a run owes](what-a-run-owes.md)
- [A history made of ordinary rows](history-from-rows.md)
- [Built-in faults on a team's hosts](built-in-faults.md)
- [The changes of each release in detail](changes-in-detail.md)

## Since 0.6.0

- [Telling a commit that waits for its cut from one that will never get one](kept-commits.md)
- [One lifecycle for all checks](one-lifecycle-for-checks.md)
- [One result for a run, and a draw that asks what a run would take](one-result-for-a-run.md)
- [Tests that failed now and then](steady-tests.md)
- [Steps on a host that can be cut anywhere](steps-that-can-be-cut.md)
- [Which side of a fork survived](surviving-side-of-a-fork.md)
- [Time limits that do not depend on the driver](time-limits.md)
- [An eighth review of changed tests](eighth-review-of-changed-tests.md)
- [A close that is finite, and outlives its leaders](a-finite-close.md)
- [The closes on real stores that had been stopped](stopped-closes.md)
- [What grows on the leader](what-grows-on-the-leader.md)
- [The rate while a third is cut off](rate-under-a-cut.md)
- [The time outside the load](outside-the-load.md)
- [Where the time goes outside the load, and while a third is cut off](where-the-time-goes-at-a-cut.md)
- [The top rate after the fixes](top-rate-after-the-fixes.md), with [its patch](open-questions.patch)
- [Cheaper signatures](cheaper-signatures.md), built and taken out, with [its patch](cheaper-signatures.patch)

## Bugs

They have [a folder of their own](bugs/README.md), indexed by harm and cause.
