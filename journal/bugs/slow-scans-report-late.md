# Damage at rest is reported late when scans are slow

**Found by** the simulation. **Ended, but for a small bank [whose scans slow suddenly](scans-that-slow-suddenly.md).**

**How it shows.** With scans of 22 s, damage waits for one scan to end and then for all of the next. With scans of 11 to 19 s that differ between copies, the audit lags by 66.5 s.

**Cause.** A copy is scanned once at a time, and slow copies pass over different snapshots.

| tried | result |
|---|---|
| A scan every 6.5 s, up to four at once on a copy | Both cases are then in time. But where load is what slows the scans, the lag grew to 65 and 78 s, against limits of 60 and 75 s. The throttle times a scan by the gap between two ends, and would have to learn their real length. Four scans of a large bank at once were not tried on a real store. |
| The latest snapshot becomes common as soon as the last common one is done | The lag fell only to 61.3 s. |

**Fix.** `ScanOverlap` begins a copy's next snapshot early only when the promise needs that: when the last two took over 14 s, or when one has run for 10 s and twice the usual time. The gauge is told the real length of an overlapped snapshot. A plan that is met is first slowed at 16 s, where it was 12.

| step | what it showed, in `SlowingSchedule` |
|---|---|
| Overlapped snapshots waited for their turn like any other. | They only queued behind each other, and took up to 51 s for 17 s of work. A snapshot that needs several waves of calls already uses all that a copy may be asked for, so it is no longer overlapped. One that is a single wave skips the queue. |
| The deadline was 16 s also after a cut. | 21 of 72 seeds failed: the load settled where scans took 17 s. After a cut the goal is 12 s again. |
| One snapshot of over 24 s ended the overlap. | The first slow one often waits for another copy's, so it now takes two in a row. |

Of 36 seeds of that schedule, one still loses 27% of its load to the trial of a lower rate. Before, none of 72 did so and one failed otherwise, but three fixed cases failed that now pass. None of this has run on a real store.

Scans that slow each other down are [read in slices](../slow-scans-in-slices.md).

**Tests.** `SlowScanSimulationTest`, whose three cases failed before, and `ScanOverlapTest`.
