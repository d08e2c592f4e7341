# Short runs, campaigns and `doctor`

The built-in plan took 15.2 s and 54 CPU-seconds, against aims of 13 and 25. **Both are still missed.**

## The profile

Of all JVMs together, 40% is the quick compiler, and about a seventh is JSON, half of that learning the records. Nothing else has over 5%.
An idle harness is as flat: over a third is the network threads, and a sixth JSON.
The cheapest node costs 2 CPU-seconds, and there are sixteen JVMs. So 25 needs fewer processes, or compiled code that they share, which Java 17 lacks.
Log nodes that never audit would save an estimated tenth. That was not built, as it takes slack away.

## What was tried

CPU-seconds. Like runs differ by 5%.

| change | by itself | kept |
|---|---|---|
| one round of SCRAM for a throwaway PostgreSQL's random password | 12% of the profile outside the compiler | yes |
| a key store in memory that does not hash to wrap its key | 9% of that, on etcd | yes |
| compile thresholds x 0.2 or 0.25, not 0.03 | 45 against 48 on three cores; 48 against 49 on eight, and load 0.5 s sooner. But 0.97 cores under load against 0.85, so it gains nothing at 30 s | no: of three runs on four cores, one committed 3,485 transfers with it and 4,380 without |
| one compiler thread in the launcher | not measured alone | yes |
| late thresholds only for reflection and class generation | 50 against 48 | no |
| no customised method handles | 56 against 48 | no |
| no relocation of the archive; Netty's older allocator; huge pages | within the noise | no |
| adapters' classes in the archive | at most 4% on etcd, by the profile | not built |

On 32 cores the built-in plan is no quicker for these: 15.3 and 15.6 s, and 53 CPU-seconds, on a busier host.

## A quicker opening

Commit b24169d6 lets the first auditor lead at once if the store has no heartbeat, and sends heartbeats and updates as soon as the opening or the close waits for them.
Medians of three runs in turn, with the changes above:

| | before | after |
|---|---|---|
| the built-in plan on 32 cores | 15.2 s, load at 4.0 s, 54 CPU-seconds | 14.2 s, 2.9 s, 48 |
| PostgreSQL on 8 cores, 10 s of load | 23.4 s, 11.2 s, 75 | 19.5 s, 7.5 s, 63 |

**It was not in the product then**, and now is [on one machine](warm-seeds.md). It redraws every simulated schedule, and six tests failed. Three showed older bugs, which are mended: two in a table swap's entry, and one below. Three are left:

- With scans of 15 s, the audit lagged 61 s against a limit of 60. Without the change, 2 of 12 seeds of that schedule fail too.
- Behind slow links a run ended before any copy's slots were read, and its entry listed every copy, though one had kept the commits.
- Twelve seeds of a member that goes back no longer include one whose commit is proven.

The third bug: a comparison of index and rows that began within 2 s of the close was not dropped, and its rows counted as headway.
The one that was owed then showed none, and a sound run ended as `closing-incomplete`.

## Campaigns and `doctor`

Six cores ran one run at a time, and were under load for 49% of it. Rounding the number of runs gives them two: 130 s of load in 130 s, with 5.5 cores busy.
Each run is still under load for only half its time, and held faults have made runs longer since. Two runs ended in that trial, and both passed.

`doctor` waited half a second for each of twelve answers about a future version. It now asks them at once, which saves over 5 s on the reference store.

## Real stores at `"max"`

One run each. Neither is in the product.

| change | result |
|---|---|
| the optimising compiler in short runs (c8c6bcff) | etcd 57% of a bare client against 63%, Galera 85% against 96%; PostgreSQL 17,058 a second against 19,941 |
| fewer attempts in flight while they only queue and abort (819b7e0a) | etcd's aborts fell from 33 or 40% to 15%. Its share was 56%, against 60% for 0.3.0, on a host so short of CPU that this decides nothing |
