# One rule for the pace, at any distance

## The problem

[The first controller](pace.md) had grown to seven classes and 950 lines, each with a ceiling, a brake or a trial of its own. [On 300 machines](where-the-time-goes.md) it held the load back for 43 s of 62,
while the machines were idle for over half of the time. Behind links of 100 ms the full plan fell to a tenth, and the report blamed the store.

## The rule

Every stage allows *the rate that it carries, times its goal, over its wait*, and at most twice what it carries. That one line replaced the ceiling, its two speeds of rising, the wariness after a queue, and the brake for a stall.
Three gauges only measure the wait: of a queue, of a snapshot, and of the readers of single rows. A copy that is outrun is a queue like any other. One trial serves all three: if 0.6 of the rate has not shortened a wait, the wait becomes the goal.

Two ideas are borrowed from congestion control. A stage that has no queue can only raise its estimate, and no estimate rises above what the stage was ever offered, since answers come in bursts.
The wait that counts is the one that a transfer committed *now* will have. The lag itself answers a change of rate only after that same lag.

The tests of the old controller were kept with their limits. These steps were needed to pass them:

| version | what failed |
|---|---|
| A gauge for each copy's snapshots. | Slow scans cost 44% of the load. The gauges cut each other's cuts, just as the old entry had warned. |
| A late snapshot cuts only in proportion. | A fixed wait near the deadline drew a long walk of small cuts, and cost 19%. The first cut is a half again, which decides in one snapshot. |
| Every sample lowers what a stage carries. | After a stall of 8 s the rate came back to 22,000 of 60,000. The samples that span a stall are now dropped. |
| Each stage finds out by itself that a wait is fixed. | With heartbeats 3 s late, a third of the load was left. One stage never saw its own trial end. The stages of a window now accept a wait together, which the old entry had also found. |
| The readers' word is taken for the turn in which it comes. | Readers that could carry 0.6 of the load were taken for slow at any rate. Their word is a turn late. |

One test was changed. `SlowingSchedule` took the time of the last scan to end. That could be a scan that a repeat had long overtaken, after the slow time was over and the whole load was rightly back. It now takes the last one that ends within the slow time.

A new leader began from its predecessor's last grant, which is often a brake. Ten short terms in a row took 510,000 a second down to 2,000. It now begins from at least half of a run's first rate.

What is left apart, and why: the pauses for slots, quota and missing readers are no rates. A worker's own limit on attempts answers the store within a round, where the leader would need half a second.

## Readers

On 300 machines readers were late by a rule that was made for one machine: three steps of over 120 ms. A step is two calls, and one call to a shard that is being scanned took 56 ms. A fleet's readers now have 400 ms, as the thinnest slices always had.
The other way was to thin the slices sooner. That reads each balance less often than a slow step does, so it was not built.

A fleet's reader that is slow goes to the back of its area's line, and reads on until it hears the next. Lateness counts against the load only if the area is slow again within 15 s. The first cut is then 17%, where it was 30%.

## Distance

- **Rounds.** A worker took any round of over 400 ms for a queue, and shrank to its least. The time of a round at the least is now the store's distance. A queue is what comes on top, and the most in flight grows in step, up to eight times.
- **Windows and scans.** A copy's distance was counted from the nearest copy, so with every link slow there was none. It is now also the quickest of its last six round trips. Windows in flight, pieces of a scan at once, and the lag that is no queue all follow it.

Every link was then slowed by 100 ms on 32 cores, for one run of each row. A round took about 320 ms in the log, 215 ms to read and 570 ms to commit.

| plan | slots in all | worker nodes | a second, once it had risen | verdict |
|---|---|---|---|---|
| 5,000 a second with no skew, 30 s | 25,600 | 2 | about 4,800 over the whole run; 0.5.0 had 3,150 to 3,570 | pass |
| `examples/full.toml`, 20 s | 102,400 | 2 | about 22,000; 0.5.0 had 5,200 | too little load |
| the same, 40 s | 204,800 | 2 | about 36,000 | too little load |
| the same, 40 s | 409,600 | 2 | about 35,000 | too little load |
| the same, 40 s | 409,600 | 4 | about 44,000 | too little load |

**The full plan still misses its 48,000 a second there.** At skew 0.9, a read that is 0.6 s old loses 71 to 73% of the attempts. So 55,000 commits a second need some 270,000 attempts in flight, and more slots than that. The limit also takes 10 s to rise.
Four times the slots, with twice the limit, would probably pass. That was not tried, and not made the default: every stream that ends leaves its slots in the store, so every night would pay for it. Rings that grow when a worker waits for a slot would cost only far runs.
With 409,600 slots, `torn-replication` was reported after 3.3 s, and named exactly after 5.3 s.

### The full plan passes

Workers then got further streams when they run out of slots, and a limit that leaps. These runs are of that design, one for each row, with their folders in memory.

| cores | load | committed a second | verdict |
|---|---|---|---|
| 4 | 3 minutes | 40,500 | too little load |
| 6 | 100 s | 45,400 | too little load |
| 8 | 5 minutes | 54,300 | pass |

All three reached 55,000 or more in the end. What a short run lacks is its first 45 s. When the links slow, the stages see a queue before their distance is known, and cut to 900 a second. Each doubling then takes about 5 s, since that is how long the audit takes to answer. That was left as it is.

The report put most of that time down to the store, because the load was always below a grant that had just risen. It said that the audit had held the load back for 2 to 4 s. The load is now held against the least grant of the last 3 s, and the report of the third run says 35 s.
It also advised more accounts whenever many attempts had aborted, even if the store had only been down. Workers now count only rounds that begin within a second of a commit, and they name an outage if they have waited longest for that.

### PostgreSQL behind 250 ms

[It passes now](stopped-closes.md). At the time it did not hold. A run commits 3 transfers a second, and its close makes headway so slowly that it goes on for minutes. The audit first waits for the two threads that ask each copy for its position and tokens, at up to four round trips a question.
We let callers share an answer, as the journal's store does. The wait then moved to the 16 threads that read history, each of which asks the catalogue several times, and the run was no quicker. So that change was dropped. The cure is one round trip for each question.

## The lead auditor

- The ledger check keeps its state every 3 s between snapshots. A new leader or deputy goes on from there, and takes the snapshots that were not read yet. Before, it went back to the last snapshot that had been read, which in a large bank is up to 15 s.
- A fleet's auditors tally the opening balances, which took the leader 28 s for 200,000,000 accounts.
- A wide store's pin is renewed every 4 s while it has not moved and there is room. It was 80 of the leader's 644 calls a second in the simulation of 500 machines.
- An answer to a beat leaves out the clock, heartbeat and coverage that the beat itself told, and a worker's status has fewer names. In that simulation the beats fell from 959 to 741 KB a second, and the facts that the leader merges from 238 to 185. The view, which changes with every beat, still goes whole.
