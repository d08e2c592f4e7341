# Damage at rest is reported late when scans are slow

**Found by** the simulation. **Still open.**

**How it shows.** With scans of 22 s, damage waits for one scan to end and then for all of the next. With scans of 11 to 19 s that differ between copies, the audit lags by 66.5 s.

**Cause.** A copy is scanned once at a time, and slow copies pass over different snapshots.

| tried | result |
|---|---|
| A scan every 6.5 s, up to four at once on a copy | Both cases are then in time. But where load is what slows the scans, the lag grew to 65 and 78 s, against limits of 60 and 75 s. The throttle times a scan by the gap between two ends, and would have to learn their real length. Four scans of a large bank at once were not tried on a real store. |
| The latest snapshot becomes common as soon as the last common one is done | The lag fell only to 61.3 s. |

**Test.** `SlowScanSimulationTest`, expected to fail. Its scans have fixed times, since a search through 30 seeds lost the bug at a change of timing.
