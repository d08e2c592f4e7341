# Judging Ledgerwatch by what was planted

## The problem

A selftest that asks only "did the run fail?" passes a harness that blames the wrong commit, or a
healthy copy, or lists one fault three times. And hundreds of runs must survive one that hangs.

## One judge

The demo, the selftest and the campaign share one judge, with a unit test for each way of being wrong.
It matches the first strike of each planted bug to an entry of its own, and wants the same commit and
the same copies, from the report and again from the evidence file alone.

Two cases needed thought. A run with a bug never passes, so a miss looks like any inconclusive run.
The judge calls it missed if the launcher's remark about the bug is the only reason, or if a struck
copy is reported as verified past the strike. And a bug that never found a chance to strike is not
wrong, but it counts against the 99% that must be conclusive, so that it cannot pad the results.

## A process for each run

| option | for | against |
|---|---|---|
| Call the launcher in this JVM | saves one JVM among 16 or more | a hung run hangs the campaign; the exit status is never tested |
| Start the user's `run` command | a deadline for each run, and its status is judged | that one JVM |

Both were only reasoned about, and the second was built.

## What the first campaign showed

Seeds 1 to 48, four at a time, on 32 cores that other work held at a load average of 50 to 240. No
verdict was wrong, and all 24 bugs were named exactly, in 1.1 s at the median and 2.0 s at worst. But 9
of the 24 clean runs were inconclusive for too little load, so only 36 of the 45 runs whose faults all
end were conclusive.

The first guess was that the plans asked for more than a small hot bank can give. An account commits at
most once for each wait from read to commit, and seed 1 asks for 1,000 a second from 100 accounts at
skew 1.1. That guess was mostly wrong: with its fault removed, the plan held 1,000 a second once waits
were 10 to 15 ms. In the nine runs, waits had reached 50 to 300 ms for want of CPU. Run again to find
the cause, six of the nine passed. The ranges of the draw were left as they were. The workers' pacing
was changed to make more attempts when few commit, and a campaign needs cores of its own.

With that change and four cores to itself, seed 1 committed 10,492 transfers, where a pass needs 6,000;
seeds 3, 5, 7, 9 and 11 passed too. On two cores it committed 3,418, with 18 JVMs still warming up. For a
while the test of the first seeds excused that on fewer than four cores. The excuse hid a real weakness,
and went when [light runs](light-runs.md) were mended.

## Three campaigns that did not hold

Each ran on the same eight 8-core machines, two runs at a time, with the same draw. The system changed between them; none is a second try of the same code.

| commit | conclusive, of 181 | too little load | never struck | judged wrong | then changed |
|---|---|---|---|---|---|
| `69e9e1d` | 173 | 7 | 1 | a knock-on effect as a second entry | [light runs](light-runs.md), [blame](blame.md) |
| `85fbfc0` | 178 | 2 | 1 | none | [a real conflict in each round](worker-rounds.md) |
| `a7f5f6d` | 178 | 3 | 0 | a struck copy not listed | |

No verdict was false and no commit misnamed in any of the 600. The seeds that fell short of load differed from one campaign to the next, which pointed at the
machines' speed. Those that were looked at were banks of 100 accounts or fewer, and [chained transfers](chained-transfers.md) gave them slack.

In seed 174 the ledger check raised the suspicion, a storage node was cut off while the search read the copies, and the finding named the three that answered.
When the fourth came back it agreed with the others, so nothing failed again and nothing looked again. Entries now get [a second look](blame.md).

## Four that did

Seven such machines, with the same draw and the same judge. New seeds came first, so that the fixes were not tried on the seeds that had prompted them.

| commit | seeds | conclusive, of those whose faults all end | of the others | wrong |
|---|---|---|---|---|
| `28fd627` | 201 to 410 | 181 of 181 | 22 of 29 | 0 |
| `112c4c8` | 411 to 620 | 191 of 191 | 14 of 19 | 0 |
| `f9bd473` | 1 to 203 | 183 of 183 | 15 of 20 | 0 |
| `762f5be` | 1 to 203 | 183 of 183 | 15 of 20 | 0 |

The first two held although a paused worker could [hide a lost commit](late-replies.md). A campaign seldom meets a race that is one round trip wide;
it took faults that are aimed at the strike.

Seed 314 lost its leader twice while the log was cut off, and about 4 of its 12 s counted as load with none running, so its bug never struck. Stopping the
clock until a new leader hears a worker was built and dropped: it also leaves out the time in which workers really run under their lease, which would make
`min_load` easier to meet. Counting too much time errs towards inconclusive.

## The selftest at the full load, around 0.3.0

```sh
ledgerwatch selftest examples/full.toml --jobs 1 --set duration=120s --set pass.min_load=0.5 \
  --set 'faults=[{at="3s",action="kill",target="harness",share="1/3"}]'      # and --mode, --bug
```

The fault kills two of the three auditors and a worker node for good; in `rounded-balance`, one of each.
On 0.3.0 all 33 rows held in the plain mode, three at a time on 32 cores. The slowest report took 1.9 s, and the slowest name 3.4 s.

Each row also ran once in each mode, on one build from before the fixes of 0.3.0.
The rows, with the four of malformed rows, were spread over 28 virtual machines of 8 cores and 32 GB, and each machine also made a clean run. Bugs struck after 40 s.
All 208 bugs were judged right. The five controls of `bugs --all` held in each mode, and the 28 clean runs passed.

| mode | bugs | slowest report | slowest name | a second shortly before the strike: median (least) | verified a second in clean runs, with warm-up |
|---|---|---|---|---|---|
| plain | 30 | 1.4 s | 5.7 s | 59,600 (55,900) | 56,600 to 58,900 |
| `shared-versions` | 30 | 1.4 s | 2.5 s | 60,800 (56,500) | 56,700 to 58,100 |
| `timestamps` | 30 | 1.8 s | 5.1 s | 60,800 (54,900) | 53,400 to 57,500 |
| `own-positions` | 29 | 1.2 s | 4.6 s | 60,700 (55,400) | 56,800 to 57,700 |
| `fresh-reads` | 30 | 1.2 s | 4.1 s | 59,200 (49,900) | 56,700 to 57,200 |
| `no-old-reads` | 30 | 7.2 s | 26.3 s | 58,900 (13,800) | 52,100 to 58,000 |
| `all` | 29 | 3.2 s | 11.0 s | 60,400 (55,100) | 50,300 to 56,800 |

With no old reads, the one auditor held some runs well below the full load while it warmed up.
