# Copies that nobody read, and entries that were too sure

Found by a model developer, by reading the rules and with fresh seeds of the simulation.

## Blame without a read

A store's own replies can show that a write is gone before any copy is seen to lack it. The entry then listed every copy, also one that had kept the commits.
Four rules did so: for a fork of the heartbeats, a disputed outcome, a marker that went back, and a shard that went back, whose log was read in one copy at a time.

| option | verdict |
|---|---|
| File nothing until a copy is read | No. A proven loss would end as inconclusive. |
| Name no copy, and change nothing else | No. The loss would no longer take in its effects or withdraw `verified_through`, and could be proven first with no balance read. |
| Name no copy, and let all that ask `mayBeOn` | Chosen. Those copies are listed as not examined. A shard's log is now read in every copy. |

## What fresh seeds found

All have members with positions of their own, or no row history.

| runs | what happened | cause, and the fix |
|---|---|---|
| 1 of 100 with a restored member and faults of the harness | The three sound copies had a `missing-commit`. | The member went on without a heartbeat, so its window took in later transfers. That had been mended only for markers, and where a lapse was filed. Such a copy alone no longer shows that a transfer was due. |
| 7 of 30 with a restored member and a new leader; now 0 of 40 | inconclusive | A new leader does not know which transfers followed a heartbeat. Another member's history does, but was believed only if the member had gone back unseen. |
| 1 of 24 with two table swaps | An entry replayed as two. | Still open. A row joined it because of an event in the other entry. Two guesses changed nothing: an effect that was in neither entry, and copies cut short by the other's rows. Grouping every entry again by itself would turn effects into entries, which is worse. |
| one seed behind slow links | The count stayed a lower bound. | The first result took over 50 s, and the close gives up after 60 s with no headway. A result now counts as headway. Links on which one look takes over `max_pause` still give bounds. |

A sound run with one auditor dead and one far away, on a store with no old reads, had been seen to end inconclusive. It passed in 480 of 480, of which 400 had the auditor 1 to 1.5 s away. What mended it is not known.

## Figures

`lost.amount` left fees out, though it is the money that the transfers moved.

An old MySQL source that rejoined with 47 aborted transfers was said to have "at least 8", since a search keeps eight exhibits. Keeping all would swell the facts that every node holds.
The search now asks the log about every transfer of that window that is on the same copies, and one exhibit has the count. Counts of several windows are not added: two leaders may cut them differently.

## What no observer could know

- **Lost unread, or never applied.** A restore takes a member's history back with its rows. One that applied commits and lost them before any read then answers just as one that never got them. A restart shows in both.
- **One fault at rest, or two.** A swap on three copies, and two swaps that share a copy, can leave the same rows, and no history lists either.

Each entry now says that it may be either (`Caveats`). The first version looked only at an entry's later events, and said nothing in 4 of 12 runs, in which both swaps showed at one version.

## Not built

On asynchronous MySQL a commit that is lost before its binlog is read has only bounds. The survivors' GTID set gives the first lost commit, but not whether that was an acknowledged transfer, a heartbeat or another tenant's.
A GTID in the reply would, but `POSITION_IN_REPLY` needs the same positions on every member, which one errant commit ends.

Tests: `LossRuleTest`, `ShardRuleTest`, `WindowSearchTest`, `LostAmountTest`, `SoundCopiesSimulationTest`, `TableSwapSimulationTest`, `SlowLinkSimulationTest`.
