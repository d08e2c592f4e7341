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

Each figure is one run of `examples/benchmark.toml` for 30 s, in thousands verified a second. Only compare within a table cell's own series, since the hosts differ. The first three series had the [cheaper signatures](cheaper-signatures.md) that were later taken out.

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

## What stands in the way on one machine

Every byte is hashed twice, and each row of an aborted transfer is read twice, and both are what the fixes are. The rest of the profile is flat. The commit is half of a round, and Ratis sends a follower one append at a time. Several at once would need an appender of our own, and that was not tried.
