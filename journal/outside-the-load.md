# The time outside the load

## The problem

On 300 one-core machines the main job took 105 s for 60 s of load, and `"max"` with 200,000,000 accounts took 123 s. The machines were idle for two thirds of the opening and nine tenths of the end. This is where the time went in one run of each at `660e34f8`, by the nodes' logs and each machine's CPU for every second:

| until | main job | `"max"` | what happened |
|---|---|---|---|
| half, and all, of the launchers have started | 2.9, 5.4 s | 4.5, 9.8 s | Java starts on one core. |
| hosts start their nodes | 10.5 to 12.5 s | 14.5 to 16 s | Nearly all are idle. Founding takes three polls of 1.5 s, and then the others wait for the founder's first node. |
| the store commits | 21.5 s | 30.5 s | The slowest commit node starts. Other nodes' retries take about half of its core. At `"max"` each JVM first touches its heap for 2 s. |
| the load begins | 26.5 s | 38.3 s | 64 fills in turn take 3 s. The rest is heartbeats, and at `"max"` a scan of 3.5 s. |
| the load ends | 89.0 s | 104.8 s | It goes on for 2.5 and 6.5 s more than planned. The likely cause is that it makes up for readers that fell behind. |
| the close ends | 90.9 s | 108.7 s | |
| the last host has left | 105.5 s | 122.6 s | A poll of 1.5 s, a second to read the disks, and a timer of 8.5 s that any news restarts. |

## What was changed

**Hosts leave when all have said their last word.** A launcher that has heard the ending and ended its faults sets its bit in `FaultRecords`. The bits travel in the same slice as the launchers' reasons, so whoever has a host's bit has what that host holds against a pass. Once all bits are set, and an auditor has taken its own, a host stays one more second, in which the others learn that too. At first the last host counted its own bit before any auditor had it, which a model reviewer found by reading: one failed poll could then have lost its reasons. The timer remains for hosts that are missing, and for a fault that is not known to have ended. A second round of bits, for "I know that all have spoken", was rejected: it takes as long as that second, and leaves the same question open one level up.

**Launchers ask often near the end.** Their slow period was chosen when all of them asked a few auditors. A large fleet has a hundred contacts, so while a leader works each launcher can ask five times a second. While none works every poll also goes to the candidates, so the slow period now follows their number. On 1,000 hosts it is 2 s and not 5, and the timer for a missing host is 10 s and not 19.

**A waiting host watches one host of the panel.** The launcher of a panel's host now keeps answering until its node needs the port, for 2 s at most, and says that it has just had proof of the run. That word does for whoever watches it, so only a late host asks the whole panel. The first version still had every host ask all 21 once. Then the samples came, and showed that the first connections from 300 hosts had taken 3 s from a commit node's machine, because that network sets up each path on demand.

**Starting commit nodes are left alone.** Every storage node searched for a commit leader ten to twenty times a second. At `"max"` that filled the core of a commit node that did nothing else. Until a node has first been current, it now asks only its parent that often.

**The reference store is filled with one entry for each opening balance, and a fleet's auditors hurry** as [those on one machine](warm-seeds.md) do. Fills that grow while they are quick were rejected, because PostgreSQL's filler lets its slot move on, and waits for its standbys, once for each call.

## What each gained

One machine shows only the waits. These are single runs of eight hosts on four cores of a crowded machine, where the opening is all CPU:

| | before | after |
|---|---|---|
| from the last launcher's start until the last has joined | 1.5 s | 0.7 s |
| from hearing the end until the last has left | 4.4 s | 1.7 s |

With 48 hosts on the same four cores those took 2.6 and 2.7 s.

On 300 machines the changes were measured only together, in one run each of `660e34f8` and `da8217f6`, on different machines and beside other changes. They act on different phases, which tells them apart roughly:

| seconds | main job, before | after | `"max"`, before | after |
|---|---|---|---|---|
| half of the nodes listen | 13.7 | 12.6 | 18.7 | 6.8 |
| the last node listens | 16.9 | 19.3 | 25.9 | 20.6 |
| the store commits | 21.5 | 18.1 | 30.5 | 23.0 |
| the load begins | 26.5 | 24.5 | 38.3 | 29.4 |
| the load lasts | 62.5 | 62.5 | 66.5 | 71.5 |
| the close lasts | 1.9 | 1.8 | 3.9 | 3.8 |
| from the close's end until the last host has left | 14.6 | 4.7 | 13.9 | 4.3 |
| **the whole run** | **105.5** | **93.5** | **122.6** | **109.0** |
| of which outside the load | 43.0 | 31.0 | 56.1 | 37.5 |

**Both aims are missed:** 75 s for the main job, and 30 s outside the load at `"max"`.

## What stands in the way

**The slowest machine's start of two JVMs.** The opening needs every storage node. One of the 300 machines took about 20 s until its node listened in the main job and at `"max"`, and 26 s in a run with a cut, and its core was full throughout. A usual machine takes 7 s. In the main job that machine was also the founder, so the others waited for it, and the first row shows no gain. Only less work at the start, such as a class archive, helps there.

On that machine the founder's launcher also took a third of the core for the 9 s in which it had its node's port. The likely cause is that every node of the run called that port. The limit of 2 s came from this, and has not been measured on many machines.

## What was not done

- **Starting nodes before the hosts have met.** The machines that hold up the opening are the slow ones, and those are hardly ever idle.
- **Writing a class archive on a fleet's hosts.** With one, the eight hosts began their load after 16.8 s and not 21.6 s, in one run each. But a first run gains nothing, and writing it takes about as much CPU as a host's whole share of the main job's load. A host that has one from a run of its own uses it.
- **Compiling later on lightly loaded nodes.** The quick compiler is over a third of a harness node's start. [On one machine](node-start-up.md) that only moved the work into the first seconds of load, which are already a fleet's weakest.
