# Slow scans in slices

## The problem

Damage at rest can come just after a snapshot has read its row. It was reported when the *next* snapshot had ended, which is two readings later.
[Overlapping snapshots](bugs/slow-scans-report-late.md) help only if a copy can serve two at once at no cost, and a copy that is slow is mostly a busy one.

The least possible delay is one reading, since each row has to be read again. So a copy that takes 23 s to read should keep the promise of 30 s. In a simulation of copies that serve a fixed number of rows a second, it did not.

## Options

| option | verdict |
|---|---|
| Hold each piece against another copy's | Reasoned only. It costs nothing, but slow copies pass over different snapshots, and it misses damage on every copy and on a store of one member. |
| Let `PieceAudit` judge each piece | No. It reads the piece again at the last snapshot's position, which doubles the work, and that second reading shows the damage too. |
| Tally each window's history by piece | Reasoned only. Every run would pay for it, in the tallies that leaders hand on. |
| Raise only a suspicion early, and search when the snapshot ends | No. The finding would carry an early time, but nobody would have seen it then. |
| Always read in slices | Reasoned only. A copy with no old reads waits for heartbeats in each wave, so every snapshot would take seconds longer. |
| Read a slow snapshot in slices, and ask the auditors once for what each slice should be | Chosen. |

A snapshot that follows one of over 12 s is cut into eight waves, with no more calls at once than before, and always in the same order. The auditors cut the last snapshot, which they hold, and the history since at the same keys. Those parts count only if they add up to the first answers.
A wrong slice fails the snapshot at once, and is searched. The search is made again when the whole has come, so that damage in other slices is not lost.

Simulated, with readings of 23 s and damage at a random time and account, in eight seeds:

| | named after |
|---|---|
| slices | 6, 7, 13, 14, 16, 18, 22 and 25 s |
| slices, before repeats were held back | in time in 2 of 8; 121 s in the seed that was traced |

None of this has run on a real store.

## What went wrong on the way

- **Repeats of a slow call.** The leader gives a call that takes over 10 s to a second auditor too. At the opening, that left the copy a whole reading behind, so the first slice seemed slow, and snapshots piled up. During the opening, a scan is now repeated only on its own auditor for 30 s, which costs the store nothing.
- **Slices that are no quicker than the whole.** If none comes within a third of the last reading's time, the snapshot starts over in one piece, and slices rest for ten minutes. The lost time first counted as the reading's. The pace then took a wait that less load would cure for a fixed one, and 2 of 6 seeds of `SlowingSchedule` failed. It no longer counts.
- **Overlapping a sliced snapshot with the next** gained nothing, and made the first slice wait for two waves.

## What is left

The first slow snapshot is read whole, because nothing announces it, and a scan cannot be called back. That [matters only in a small bank](bugs/scans-that-slow-suddenly.md). The loss of an auditor [was mended later](bugs/slow-scans-after-a-lost-auditor.md).
A reading of over 25 s is a true limit. The opening times it, and the run warns before the load.
