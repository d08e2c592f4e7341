# Checking the promises from outside

## The problem

The harness's own tests, the simulation and the campaign all use the harness's idea of what happened. If that idea is
wrong, they agree with it. The check had to take its facts from elsewhere: from the store connection, the log's files and
the commands that a user has. It was written from the docs and the `api` module, without reading the harness.

## Showing "on two disks before it reaches the store"

| option | result |
|---|---|
| Look for each sent transfer in the segments after the run | Reasoned only. It shows "at some time", and a harness that sent first and logged later would pass. |
| Poll the segments from outside, and compare times | Reasoned only. The poll would have to be much faster than the few milliseconds from write to send, on a busy machine. |
| Parse the segments in the recorder before each batch | Reasoned only. It needs the format in Java too, and slows the path that is under test. |
| Note each segment's length before each batch, parse later | Chosen. A few system calls for each batch, and no clock. Moving each batch's line one place up in the record, ahead of its lengths, makes the check fail. |

A wipe deletes the proof, so the recorder makes a hard link to each segment when it first sees it.

Lengths show writes, not syncs. That was checked once with `strace` on the three log nodes, delaying every `fdatasync` by
70, 140 and 210 ms, and counting only bytes whose sync had returned when the batch left. Of 4,665 transfers in 13 s, 4,445
had two synced copies and 220 had three; none had fewer. It is not part of the tool, because it needs ptrace.

## Testing settlements without trusting them

For a transfer with no answer, the model has only the harness's word. It takes that word, replays, and compares with every
snapshot that an auditor read and with `balances`. A wrong settlement moves two balances away from the store's. Recording
every row was only reasoned about: four copies of 2,000,000 rows every few seconds. A sum with a pseudo-random odd weight for
each account is linear, so the model keeps it up to date with two multiplications a commit.

## Schedules that aim at catch-up

Wiping one node of three proves little, since either peer has everything. The scenarios pause one peer so that it lags,
wipe the second, pause the third, and wake the first. The two that can talk then both lack acknowledged data, and must wait.

## Chains

A chained write changes nothing in the model: in version order, each commit must have replaced exactly what it expected.
That was already checked for balances, and is now checked for receipts too. The recorder marks chained writes, so that a
hot scenario in which no chain committed does not count as tried. On 8 accounts, 98% of the transfers sent or more were chained.
That bank holds 163 units, so chains meet overdrafts and a balance often returns to an earlier value, which is where a test by
value differs from a test by stamp.

## Hitting the opening and the closing

| option | result |
|---|---|
| A fault at a fixed time | Reasoned only. Start-up took from a few seconds to over 20, and `report.json` is a second behind, while a closing can be shorter than that. |
| Pause one copy, wait until the report shows the phase, then strike | Chosen. The phase cannot end without that copy. |

## A reply that waits for its worker

Pausing a worker at a random time seldom catches the one reply that a bug has struck, so no scenario had seen a waking
worker drop it. The steps now force the order. The workers are paused before the bug is armed. The commit nodes are paused
while the workers send, and go on only once the workers are paused again. The second pause waits for a request in the
record, not for a fixed time. `tried` demands that the strike fell within a call that was answered over 10 s later.

| build | lost commit, and refused transfer that was applied |
|---|---|
| timers run before the sockets are read | both missed: `inconclusive`, `bug-missed` |
| the sockets are read first | both named at the right commit, after 14.1 and 14.4 s, of which 13 were the pause |

The second build still broke `3` in two ways. The last report named commit 7,411 and called every copy verified through 8,798.
And a copy that was paused when the workers woke was neither blamed nor listed as not examined.
The 82 older scenarios held every column on that build, in one run of 11 minutes.

A third build withdraws the claim for each copy that a finding convicts, and looks at a dispute again when a copy returns.
All 88 scenarios held every column on it, in one run of 10 minutes with a load average of up to 98. The four lies were named
after 14.1 to 14.7 s, each on all four copies, and the copy that was away was added by the second look.
Only `verified_through` is withdrawn: one report that named commit 7,338 still counted 8,010 transfers as verified, and had
every check in `checked_through` at 10,880. No column judges those two fields in a run that fails.

## A disk that fills

| option | result |
|---|---|
| A limit on file size for the process | Reasoned only. It gives another error than a full disk does, and small new files still succeed. |
| A loop device | Reasoned only. It needs root. |
| A tmpfs in a user namespace, mounted before the run | The launcher rightly refuses a folder that already has `data/`. |
| The same, with the node stopped, moved onto it and started again | Chosen. The recorder's hard links go on that tmpfs too, and are copied out at the end. |

## Knowing what a store lost

The rebuilt audit says how many acknowledged transfers a restored or crashed store has lost. To test that, the check needs its own count.

| option | result |
|---|---|
| The first version that is acknowledged after the restart | Reasoned only. Commits without an answer can come before it, so it is only a bound. |
| The slots that the auditors read | Reasoned only. That is the audit's own method, and would share its mistakes. |
| Where the commit nodes' logs end, read from their files while they are down | Chosen. Lost is what was acknowledged above that version, before that moment. It needs 70 lines for the Ratis format. |
| A backup taken with every member down, and the time of each reply | Chosen for etcd. It needs no format at all. |

The constant reading lists every copy's changes all the time, which would have made "the history was read without a gap" true in any run.
The recorder tells its calls from the audit's by the caller's package.

At 1,000 transfers a second, workers send in bursts about 200 ms apart. The first correlated crash therefore killed the log with no transfer open,
and a run that was due to be `replies-lost` rightly passed. Now the commit nodes are paused for 0.3 s before the first kill, so that requests gather,
and `tried` demands acknowledgements that came while the log was dead. On etcd and PostgreSQL, faults alone left no outcome unknown in two of three
runs that were meant to have some, so the wrapper loses every fifth reply there.

What this found in the rebuilt audit, at load averages of 80 to 200:

- One etcd member that was restored from an old disk stops, as it should, and the run called that a crash of the store. It is now replaced, as after corruption.
- A loss that took only a heartbeat was counted as "at least 0" transfers, though the log was whole.
- A copy that had collected its history was called verified through 12,176 with nothing under `not_checked`, though its history had been read only up to 34.
  The stretch was named only while the run could still pass.
- After the whole harness had restarted, the report gave 0.9 s as the longest that a partition went unread. The record had 7.0 s.
- One crash lost six acknowledged pings and nothing else, and the run passed. The first oracle counted those as lost commits. They hold nothing that is
  audited, so the check now counts them apart; the audit still cannot see such a loss.

## A hundred crashes

The 102 seeds up to 149 that lose a tail, 17 in each order, and 18 sound ones, two at a time on five cores. In 57 runs a client had been
told of a transfer, fence or heartbeat in the tail. All 57 failed, with the record's count and amount: 6,442 transfers in all. The other 45
passed, and so did the 18 sound ones. Nine of the 45 had lost pings, each of which a log node had sent as a stand-in, and never a worker.
While other work starved those cores, five findings came later than 30 s after the store's processes were started, and `balances` did not answer in two sound runs.

## Power, outside writes and wrong reads

Each of these was a promise that no scenario had tried on PostgreSQL, where the check had no run that was due to fail.

- All three PostgreSQL members were wiped, and the run was inconclusive with 828 acknowledged transfers gone. The writer that remade the
  schema waited for a standby while it held a lock, and the standbys were to be cloned only once the launcher had that lock.
- For a second, every account on a PostgreSQL primary read 424,242, in a bank of 100,003, and the run passed. Its reader asked only whether each row was a balance.
- A paused auditor took the beats that had waited in its socket for fresh ones, so the time unread was too short by the length of the pause.
  The first cure made it as long as the whole run when leaders kept dying, and the check, which had only a lower bound, did not object. It now has both.
- With the log nodes paused for 0.18 s, a worker wiped and the store's tail dropped, a run passed with 174 acknowledged transfers lost. It counted
  181 as settled with no reply. No record of those replies is left anywhere, so this stays a limit, and is no scenario.

## What it found in the first release

All on a 32-core machine with a load average of 48 to 262.

- 24 fixed scenarios and 24 drawn ones held every promise at the first try. Seven planted bugs were named in 1.0 to 7.3 s;
  the slowest had 6 s of `audit_delay`.
- The plan of 60,000 a second, with three nodes killed and a log disk emptied, held too: 1,044,540 transfers sent, 4,823
  of them unanswered, and 713,063 committed in 15 s. Running and judging it took 77 s.
- Wiping each log disk in turn, 8 s apart, passed rightly, but with `keep_log = true` `history` lacked 5,233 of the 29,285
  transfers that were sent. A wiped node took back only what was not yet verified. The drawn schedules could not find
  this, because they lose only one log disk in a run.
- In 2 of 30 runs, four at a time on 8 cores, the report never learned that load had started. In the one whose plan had a
  fault, it never came; the other passed. Three auditors had led at once at the end of the opening, and a clock that had not
  started replaced one that had. Only `tried` noticed, and only in one of the two, so `verdict` now checks it in every run.
- A copy that was away while a lost or a wrongly refused commit was searched was left out of the finding, though it came back
  before the end. Both scenarios failed before the auditors learned to look again, and held afterwards.
- A bit flipped in the middle of each node's main file did no harm. But the commit and storage nodes logged the damage and the
  auditor did not: its facts had no checksum. A flip aimed at its progress turned version 3,858 into 7,858. Every copy was then
  called verified through versions that nobody had read, and a clean store ended inconclusive. With a checksum, it passes.
- With lost replies on a hot bank, most attempts abort: 37,476 of 447,880 committed on 8 accounts, and 77,485 of 641,349 on 100.
  No answer was wrong. In a run on each bank without lost replies, 59% and 76% committed.

## Mistakes

- A lie meant for the copy `follower` went to the node `follower-1`, so it was never told, and the right pass looked wrong. `tried` now wants a sign that a read met it.
- The driver pauses the launcher while it reads `balances`, so that the store is still there. One scenario left it to the
  launcher to resume a copy at that very time, and load paused for 32 s. The `tried` column showed it. That fault now comes from outside.
- The docs did not give the receipt's text or how a stream's number is packed into its slot's key. Both were read off a recording.
- The first check of chains demanded the value of the *latest* earlier write to the row, and failed nearly every run. The contract
  says *an* earlier write: a batch may hold a plain rival between two links. But accepting any earlier write was too loose. On 8 accounts
  balances recur, and 32,816 of 53,762 links would still have passed with an expected value that was one too high. A batch has
  one rival, so the check now takes the last two writes, which held when all 82 runs were judged again.
- Three checks assumed that the log has every answer that a client got, and objected when a late answer was rightly reported as a dispute.
  They now want both records in the violation. With either record taken out of the report, or the answer not late, they object again.
- Two commit disks were full for the last 10 s of a run and nothing happened, because the Raft log sets room aside ahead of
  its writes. `tried` showed it. The scenario now lasts until both nodes have said that no space is left.
- One scenario paused the launcher before the bug was due, and the bug never struck. It now waits for the strike first.

## Witnesses, operators and overload

The promises about witnesses were written as "any set of disks", so the check takes the product of kept, old and empty over the store, the
log and the other nodes, instead of the few sets that were known to have passed wrongly. Harm on real stores is done with each store's own
client. Each kind has a harmless twin: a rewrite of the table beside a revived row, an isolated Galera node beside one that founds a
cluster. `collect` is asked about every run, since it costs two seconds and needs no scenario of its own.

No run passed wrongly, and none raised a false alarm. What the new scenarios and the old ones did find, on machines of 8 cores:

| scenario | what it showed |
|---|---|
| `etcd-wiped` | With a login on the throwaway cluster, a wiped one never answered again. The run was inconclusive, with 578 acknowledged transfers gone. |
| `tail-lost-workers-stay-stopped` | The loss was named after 75 s, as stopped workers' replies were fetched only at the close. |
| `postgresql-money-moved-in-a-gap` | Money was moved on the primary while it had no history, and only the subscriber was blamed, in one run of two. |
| `crash-57-*` | A count was called a lower bound, and replies lost, though every disk was intact. |
| `no-tokens-history-lost` | The verdict was right, and `verified_through` lay beyond the gap. |
| `overload-misses-min-load` | Four nodes led within 2 s of the start of load. |
| `etcd-power-lost` | The report said that a copy went unread for 25.7 s, and the record 13.0 s. |

Wrong guesses of the check itself:

- A node seemed to go down under overload. It was the follower that the check pauses to hold the closing open.
- Stopping the launcher to hold Galera's closing open stopped the cluster too, whose traffic the launcher relays.
- A row that was rolled back in one `psql` call and revived in the next was not there. Doing both in one statement works; a reader had probably pruned it.
- `mongosh` started so slowly that the run had ended, and its start was counted as time to name the commit. The commit's own cluster time is used.
- A lost marker was expected to pass, as it did before markers were looked for. It now calls for a fail.
- `history` was expected to have every acknowledged commit even after the log and the store had both lost it. Nobody is left who could write it there.

On three cores, two runs at once took 53 s to open. Two at once on 8 cores is enough for every scenario but the full load.

## Faults of the check that came by chance

| what happened | cause | cure |
|---|---|---|
| A wiped etcd had lost 637 transfers by the report, and 628 by the model. | The members were started again 90 ms after the kill, at a load average of 39, and a reply was dated by when the recorder wrote it down. | The check waits until each running client has an answer to all that it sent before the kill. Dating by the request was rejected: one that is sent to a dead store can reach the new one. |
| A bug struck the first transfer after the workers woke, not the one that waited. | Either the request that the step waited for was a ping, or the bug was armed late. The record had not been kept. | Only a transfer counts as a request, and the arming has 0.3 s more. |
| After a restore of etcd and the log, 12 transfers counted as aborted, though a fence had found them committed. | They had no answer, and only the old leader had them in the backup. It won the first election and lost the second; its log says "found conflict at index 864". | A fence that wins after the restore outranks one that was lost with the store, for an unanswered transfer, where the log went back too. |
| A doctored run was not objected to. | The test called a fenced transfer committed, and picked one whose client had been refused just before its death. The model rightly goes by the refusal. | It picks one that had no answer. |

Steps that relied on a transfer being open, answered or committed within some tenths of a second now also wait until the record shows it.
The 13 scenarios of the test suite then held twice on 8 cores, at load averages of 80 to 100. The slowest finding took 25.7 s, with every node restarting.

The scenarios for a log node that is gone, a split with no majority and `verified_through` before a gap failed before those were mended.
Those for one auditor and for a tenant's transaction held before too: both faults needed far more load than the check offers.

## Results around 0.3.0

On 0.3.0, 52 scenarios ran once each on 32 cores, and all held: those of `--quick`, 18 more of `failures.py`, and two restores of PostgreSQL. The whole check is older.

**310 of 312 scenarios held, with no false pass and no false alarm.** Each ran once, on one build from before the fixes of 0.3.0,
two at a time on 20 virtual machines of 8 cores and 32 GB. The median scenario saw a load average of 36.
The median fault was named in 2.3 s, and the slowest in 19.0 s, apart from the one behind 40 s of `audit_delay`.

| did not hold | column | cause |
|---|---|---|
| `mariadb-member-disks` | `6`, `verdict` | [A true finding](findings-on-real-stores.md), where a pass was expected. The member that returned with an old disk applied a transfer that its client had been refused. `mariadb-binlog` shows it on that member alone. The finding gave bounds, and no commit. |
| `failovers-with-copies-away` | `tried` | No transfer was open when the store's leader was killed, so no outcome was unknown. The pass was right. |

## Stores that elect, own ledgers and outages

Until now the check had caused each loss itself, with the store down, so a reply's time told whether it was lost. In a failover the store chooses what to undo, and two leaders can answer at once.

| way to know the loss | result |
|---|---|
| By time and by the member that answered | Reasoned only. The last commits before the cut can be on either side. |
| Read the receipts at the end | Reasoned only. Slots are written again, and give no position. |
| Each member's log, after the run: a transfer is lost unless two have it | Chosen. One rule serves `mysqlbinlog`, `pg_waldump` and the oplog, and also places a ledger's first wrong payment. |

`pg_waldump` prints no rows, so receipts are found in the WAL's bytes, and it gives their transaction and its commit. These stores have no follower to pause, so the recorder holds
the closing open by delaying one copy's history while the store's own client reads every balance. Galera gained that check too.

### What it found

| finding | how it showed |
|---|---|
| A sound run on MariaDB with replicas ended inconclusive. | A replica was wiped after two failovers. The throwaway cluster reloaded it without the earlier sources' GTIDs, so its positions fell. The first guess, a retry loop in the audit, was wrong. |
| Outages were misdated when answers took over a second or so. | On loaded cores, 2.8 s of outage were reported for a time with no gap over 0.47 s, and 5.7 s for 2.8 s. On shards, gaps of up to 2.9 s were missing. Four of the first eight sound passes showed it. |

### Where the check was wrong

- It took Patroni's first timeline to be 1, and a sharded MongoDB's "committed by" for no answer.
- It wanted a snapshot at every `verified_through`. A finding with bounds takes that back to `good_through`, as documented. Only such a lowered claim is now exempt.
- It wanted a replay to be the same word for word with two copies' names swapped. Two copies gave a failed check the same rows, and only a name can choose which to quote. That one name is now ignored.

## Operations, journals and warm seeds

The check still worked on 0.6.0, but its model knew only transfers of two or three accounts, stores with a log, and single runs.
The list of new promises, `tools/promises/PROMISES.md` in the source, says what it now holds against a record, and what it does not.

The recorder sits below the wrapper that shows an absent hold as 0, so the model sees the real inserts, deletes and reads. It learns each hold's partner from
those reads. For write skew on PostgreSQL, it replays the placings in the order of the members' own WAL, and so finds the first breach without the harness.

### Recording a warm process

| option | result |
|---|---|
| The recorder in `store.jars`, as before | Such a plan starts every node cold, so it would have tested nothing. |
| A switch in the product that keeps such nodes warm | Reasoned only. It would be a switch for one test, and the check would run another path than a user's. |
| A Java agent | Chosen. The product is unchanged. The recorder no longer keeps its file open, since a process with an open file serves no further seed. Seven or eight of the eight nodes were warm in each later seed. |

### What it found

These runs had four cores for two or three runs at once, at load averages of 200 to 500. None passed wrongly, and none raised a false alarm.

| finding | how it showed | cure |
|---|---|---|
| A live report called every copy verified beyond a commit that broke a limit. | 84,724,472 was claimed, and the breach was at 84,641,312. The claim was withdrawn with the finding. | With shared limits, a copy is verified only as far as all are. |
| A sound run of the kind `sql` ended as `unsettled-read`. | A balance went from 20 to 16 and back, and a read of 20 was doubted. The audit was 30 s behind. When it caught up in one step, it dropped the history that would have cleared the read. The cause was worked out from the run's folder and the code. | The wait counts from the newest window, and not from the verified one. |
| The time unread, an upper bound, was too short. | 11.7 s for 14.1 s, and 15.1 s for 16.9 s. The facts had a lone sweep inside the outage, where the record had no read. Each time a node had just restarted, and its first read came 2 to 3 s after that date. | A restarted node dates no read until further word has left its time alone for a second. That is no proof: word that is always equally late still misleads it. A proof needs the lead auditor to echo each node's own clock. |
| An entry's upper bound depended on the copies' names. | 962, and 961 with two names swapped. Both were true. | The earliest wrong read of that row on any copy gives the bound. |
| A second run on one etcd ended its `make-mirror`. | The old rows were deleted in one revision, which `make-mirror` replays as one transaction of over 128 operations. Every later seed was `opening-incomplete`. | Rows are deleted by the hundred. |

Two results were left as they were:

- `ops-postgresql-restored` once gave right bounds and an exact count, but no commit. The audit's windows had not reached the first lost commit when the store was killed,
  though some reader on that node had been shown it. The model cannot tell those readers apart, and it was not loosened.
- `ops-hot-100-workers-lost` was `too-little-load` twice, with 1,183 and 2,150 commits of the 4,100 that it needed. With five legs on 100 accounts and lost replies, 99% of the attempts abort.
  With no fault, 97% did, and 15,153 committed in 8 s.

### Where the check was wrong

- It counted a read of a hold's partner among the last two writes that a chain may follow.
- It took a ledger's escrow accounts to come and go like other holds.
- The campaign on a standing cluster first used etcd with a mirror. The model does not know how a commit with no reply is confirmed beside a borrower, with no fence,
  so it objected to 866 settlements. That campaign now uses the kind `sql`, and **lost replies beside a borrower are still not held against a record**.

## Results on 0.6.0

The build was 97f31a53, which has the five cures above. Four runs at once shared 14 cores, at load averages of 60 to 170, with their folders in memory.
**93 of 98 single runs and 3 of 4 campaigns held every column. No run passed wrongly, and none raised a false alarm.** Each scenario ran once, and `warm-sql` twice.
The other 270 or so scenarios were not run, among them the full load, the overloads and the losses of power.

| set | held |
|---|---|
| `--operations` | 21 of 22 |
| `--journal` | 10 of 11 |
| `--warm` | 3 of 4 campaigns, with all of their 12 seeds |
| `--quick` | 32 of 32 |
| 14 of `--managed` | 11 of 14 |
| 19 others, most on real stores | 19 of 19 |

| did not hold | column | what happened |
|---|---|---|
| `warm-sql`, both times | `ends` | The harmed seed had its finding within seconds, and its close had not ended after 300 s. The entry stayed a `wrong-read`, though the rows were stored. The lead auditor was paused during the search. The cause was not found. On an earlier build and starved cores it had held once, and eight single runs with such faults all ended within 24 s. |
| `journal-postgresql` | `outage` | The store had no leader for 2.5 s, and was given 1.0 s. Two log nodes were killed at that moment, and the rest was put down to the harness. The lead auditor's own failed tries count only from 2.5 s. A simulation shows it for an outage of 2.2 s, and not for one of 2.5 s. |
| `mysql-group` | `outage` | One outage of 6.4 s was reported as two, of 0.7 and 5.7 s. The cause was not looked for. |
| `ops-hot-100-workers-lost` | `verdict` | `too-little-load` for the third time, with 3,677 commits of 4,037. |
| `patroni-asynchronous` | `3` | The commit and the count were right. The entry blamed no copy and gave both `sides`, as the manual now allows. The model does not know that field. |
| `mongodb-shard-w1` | `3`, `lost` | The count was right and was called a lower bound, and the commit had only bounds. The manual allows both for a shard. The model does not. |

The model was not loosened for the last two, so they can fail again. The doctored runs of `--short`, `--operations` and `--warm` were all objected to.

The reference store's commit path changed once more after that. On 9f36bb74, six of these scenarios that run on it were repeated, and all held.

The short outage of `journal-postgresql` was then [mended](whose-outage.md#a-short-outage-during-which-the-log-dies), which was the last change to the product. On 653ee595, twelve scenarios and the campaigns `warm-postgresql` and `warm-reference` were repeated, and all 20 runs held. `journal-postgresql` and `mysql-group` were among them.
