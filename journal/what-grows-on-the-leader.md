# What grows on the leader

## The proof

The proof took about a byte for each unanswered transfer of the whole night, and every node and launcher is sent it. A late witness may hold replies to any subset of those transfers, so no summary can stand in for their outcomes. They have to be somewhere.

| option | outcome |
|---|---|
| Take all outcomes out, and have each launcher ask the log nodes at the end. | Not built. A host that was cut off through the close hears the ending just as the log nodes leave, so the usual late witness would often get no answer. |
| Keep them on the auditors, and send each host only those of its own workers. | Not built. It spares the launchers, and the auditors' facts grow as before. |
| Keep 1 MB of them, and read the rest from the closures on the log's disks. | Chosen. |

The streams that are not retired go first, and then the latest. A stream is retired only after its worker has written another for a minute without handing in its replies. So only a replaced disk, or that of a log node which is away, can still have a reply for it.
Each other stream keeps an outline of at most 16 entries, which says which of its transfers are left out. Without the outline, every old mark on every disk would have needed a log node's disk beside it.
The last entry of an outline may span transfers that are on record. At first a closure did not answer for those, so a mark among them barred a pass for good. A model reviewer found that by reading.
The first repair took a closure for whole once it had the outline's last transfer. But the closures of a stream merge as a union, so a disk may lack any settlement. A reply to that transfer was then compared with nothing, and the run could pass. That repair also set aside every closure with an unknown outcome, so a reply that contradicted one of its definite settlements was a debt and no violation. A model reviewer found both by reading.
Dropping only the last entry would have left the same hole inside it. So that entry now has a checksum of the transfers that it stands for, and goes only when the closures settle exactly those. A disk gives all its definite outcomes again. `ProofTest.aClosureDoesNotAnswerForATransferThatItLacks` and `LogMarksTest.aSettlementWithoutAnOutcomeHidesNoOther` failed before.
The checksum errs on the safe side. If the closures also settle a transfer in that span whose reply was handed in, it does not match, and a mark in a gap stays a debt.

A host that has a reply to a transfer that was left out, and no disk with its closure, cannot call the run a pass. It notes a debt, which `collect` pays once it has both disks. An obstacle would have been simpler, but nothing takes one back.

In `ProofTest`, each further stream with 10,000 unanswered transfers adds under 40 bytes, where it added about 27,000.

## The other parts

`PartSizesTest` gives every kind of part 20,000 pieces of news and then 20,000 more, and fails for a kind that it does not list. Most kinds had a bound already. These did not, or reached it silently:

| part | what was wrong | change |
|---|---|---|
| `Suspicions` | Each process that ever raised one was a slice of its own, so the digest in every message grew all night. | At most 32 slices. |
| `JudgedChanges` | It names every reading process of the night, and travelled whole with each change. | At most 32 slices, of which only the changed ones travel. |
| `FirstLists` | It dropped later listings at 16,384, and said nothing. | The report says so. |
| `Chain`, `Unanswered` | They dropped their earliest entries at 10,000, and said nothing. | The report says so. |

Three parts still keep a trace of what has ended: under 50 and 80 bytes for a process in `Suspicions` and `JudgedChanges`, and under 40 for a stream in `Proof`. Dropping the oldest was weighed and not built. A node that returns with an old disk would then bring back a suspicion or a balance that nobody can judge any more, and a sound run would be inconclusive.
`WindowEnds`, `PassedWindows` and `FirstLists` hold the audit's backlog, which the plan bounds: three minutes, the audit's delay and `max_pause`.

## The leader's loop

**A real leader with 301,504 unanswered transfers** in 1,472 streams was profiled for 45 s of load and close. Its loop ran in 169 samples of 10 ms, so the earlier repairs had held. A fifth of them were in `Witnesses.mayHaveOutlived`, which now takes one look-up for each stream.
The wrong guess was that the unanswered transfers were still the main cost. On 300 machines, the leader's longest turn in the close of a failed run was under half a second after its first 12 s.
The real cost of those transfers was [on the log nodes](bugs/log-nodes-drowned-in-settlements.md). With that mended, a leader was held to one core for the last 57 s of a run that left 510,158 of them. Its loop ran in 226 samples, about 4% of the time, and the close took 2 s.
Each status of the log still has an entry for every stream that lost its replies, and the close goes through those entries in every tick.

**A backlog** cost more. In a profile of a simulated run in which one copy was away for 200 s, these were the shares of all samples:

| share | cause | change |
|---|---|---|
| 26% | Each listing of a reader hashed and sorted all first lists again, on every node. | A listing is inserted in its place. |
| 16% | Every finished read walked all unverified windows about ten times. | With over 128 windows, a finished read only starts the next ones, and the checks wait for the tick. While it catches up on 480 windows, the leader walks them 47 to 84 times in its worst 50 ms, and 137 to 189 times without that. |
| 4% | Each slice was looked for among all earlier ones, from the first. | The search goes on from the last match. |
| 4% | The check of the first lists went through all windows for each listing. | It looks them up. |

A tick still walks the backlog about 40 times. Keeping a cursor for each of those walks was not tried: with 1,000 windows they are 40,000 steps.

The search for wrong slots also kept them in a `HashMap`, where their keys collide. Filling one with 1,638,400 slots took 0.9 to 1.3 s, and Agrona's map takes 0.3 s.

## Charging for it

`Loop.visited` does nothing on a real node. The audit calls it for each window that it looks at, and the simulation can keep the node's loop busy for each call. `LeadersWorkSimulationTest` does so, and also hands the leader 300,000 settlements that count each look at them. With one walk through them put back into `MissingReplies`, it counted 17,100,780 looks, where it allows 600,000.
Charging for the bytes that a task allocates would have needed no hook, but they depend on the compiler, and a seed must always give the same schedule.
