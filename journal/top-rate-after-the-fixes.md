# The top rate after the fixes

## The problem

Two fixes since 0.6.0 cost a tenth of the top rate on 32 cores: [signing every frame](bugs/stranger-on-a-free-port.md), and [judging every balance that a worker reads](workers-balances.md). The aim was to win that back, and keep what they check. **It was missed.**

On 300 one-core machines, `"max"` with 200,000,000 accounts had verified 1,466,461 a second, and workers waited 392 ms for a commit. The aim was 2,000,000. **That was missed too.**

## Where the time goes on one machine

A profile of all JVMs on four cores, once warm, with about a third of the attempts aborted, as on 32 cores:

| work | share of all CPU time |
|---|---|
| signing frames | 8.0%, in a run with fewer aborts |
| the workers find the rows that no commit proves, and ask for them again | 2.3%, after the first change below |
| the primary reads rows at a past position, for workers and for readers | 1.8% |
| any other single method | under 3% |

On 32 cores, 21 to 23 cores are busy. The busiest threads are the primary's storage nodes, at 60 to 67% against 47 to 60% in 0.6.0, and the workers' loops, at 43 to 52% against 35 to 47%. A round's read takes 16 to 19 ms, where it took 13.
So no thread is full. The load is a closed loop, and each step that takes longer also leaves more time for conflicts.

## What was changed

None of these was timed by itself on 32 cores, where like runs differ by more than they can gain.

| change | in the profile before it |
|---|---|
| A read's unproven rows are found with `LastPlaces`, and short values are compared as one word. | 1.6% in a run with fewer aborts, and 1.4% after it in one with more |
| Second reads are grouped by copy and position with no object for a row. | 0.9% |
| A batch's answers are dated once, and not under a lock for each transfer. | 0.5% |

## What failed on one machine

Each figure is one run of `examples/benchmark.toml` for 30 s, in thousands verified a second. Only compare within a series, since the hosts differ. The first three series had the [cheaper signatures](cheaper-signatures.md) that were later taken out.

| series | tried | with | without |
|---|---|---|---|
| 1 | the cheaper signatures and the first change above, against 0.6.0 | 1,350, 1,360, 1,361 | 0.6.0: 1,316, 1,523, 1,509 |
| 2 | a third more in flight, with rounds of 3,000, 5,000 and 8,000 | 1,274, 1,369, 1,380 | |
| 2 | that, with eight worker nodes; with two log groups | 1,267; 1,278 | 1,369 |
| 2 | six shards | 1,233 | |
| 3 | a third less in flight | 1,261 | 1,236 |
| 3 | rounds of 8,000 | 1,289 | 1,236 |
| 3 | JSON, streams and class loading kept from the optimising compiler | 1,249 | 1,236 |
| 3 | all libraries kept from it; that with more inlining | 1,224, 1,246; 1,171 | 1,236 |
| 3 | optimising five times later | 1,232 | 1,236 |
| 4 | rounds of 8,192 | 1,192 | 1,186 |
| 4 | that, with the primary's sockets on threads of their own | 1,191, 1,136 | 1,186 |

**The wrong guesses.** With nine cores idle, more in flight should have helped. It only lengthened every step, and 34% of the attempts aborted in place of 31%. Less in flight gave the same rate with rounds a quarter shorter, but was not kept, because a far store's limit is a multiple of the same number.
Seven tenths of the optimising compiler's time goes to libraries, so leaving them out should have shortened the warm-up. It changed nothing.

## The result on one machine

| thousands verified a second, in runs of 30 s in turn | 0.6.0 | now |
|---|---|---|
| `examples/benchmark.toml`, in series 4 | 1,232, 1,356 | 1,186 |
| the same with seed 90417, 2,500,000 accounts and skew 0.65 | 1,081, 1,268, 1,389 | 1,153, 1,220, 1,190 |
| `examples/benchmark.toml` on a host that became very crowded after the first run | 1,117, 637, 591 | 641, 525, 586 |

On a quiet host the first run on a fresh machine was slow, and it was always that of 0.6.0. Without it, the gap in the first two rows is 10 to 13%. The last row says little.

A cold run suffers too. A plan of 4 s on four cores committed 184,000, 198,000 and 238,000 with 0.6.0, and 141,000, 157,000 and 190,000 with the cheaper signatures. In its profile signing was the largest new cost, and the workers' second reads were an eighth of that. With plain HMAC and only the quick compiler, signing costs more still.

## What stands in the way on one machine

Every byte is hashed twice, and each row of an aborted transfer is read twice, and both are what the fixes are. The rest of the profile is flat. The commit is half of a round, and Ratis sends a follower one append at a time. Several at once would need an appender of our own, and that was not tried.

## Three open questions on 300 machines

A carrier has one question open at the resolver, so the two seemed to take turns. The guess was that three open questions, and grants 20 ms apart in place of 40, would keep the resolver at work and gain 15 to 30%. **It was built, measured and taken out again.** The code is in [open-questions.patch](open-questions.patch).

It needs no new rule to be safe. A carrier already refuses the rows for a grant that it has logged as empty, and the model of the groups held with questions and answers in any order. So that no grant is made void needlessly, a carrier takes its answers in order, and the resolver lists no grant that is later than the ruling.

Each row is one run at `"max"` with 200,000,000 accounts, on the same 300 machines. The new builds also had the cheaper signatures, and other changes to the harness.

| build | committed a second | a commit took | the resolver's machine: busy, of which stolen |
|---|---|---|---|
| 0.6.0, in a longer run | 1,811,173 | 286 ms | 75%, 1% |
| three open questions | 1,232,545 | 369 ms | 98%, 15% |
| that, and workers tolerate 150 ms of queue in place of 400 | 1,059,878 | 211 ms | 92%, 10%, on another machine |
| one open question | 888,881 | 151 ms | 56%, 1% |

The last run says nothing about the commit, since the audit held its load back nearly throughout. So the change was not measured by itself. But the resolver's machine was the same in the first two rows, and it was full with the change at three quarters of the rate. More and smaller messages and entries probably cost more than the waiting did, though the time that the hypervisor took explains a part.
A shorter queue lowered the aborts from 11% to 7%, and the rate with them. It was not kept either.

**What stands in the way** is the resolver's one core. At 2,000,000 a second on 0.6.0, its thread took 31%, and about 30 MB a second of keys and stamps took most of the rest. That allows about 2,600,000. To get further, the resolver must be split by key. A run of 60 s also spends its first 15 s at well under the rate.
