# With every link slow, the load stands still

**Found by** the simulation. **Open,** but the run does not end late.

With 600 ms or more added to every message between the harness's nodes, the load pauses as `quorum-lost`, and a simulated run never ends.

**Cause.** A node that is too slow counts as down, so that it does no more harm than a dead one. Here all are. Four fixed times are involved: a worker's check-in has 900 ms, a stream stalls after 1.5 s, a new one must be offered within 1 s,
and a heartbeat must commit within 2.5 s. The first guess, that only the third mattered, was wrong.

**Why `pass.max_pause` did not end it.** A leader that does not reach the store may not rule on a pause, since another may be leading. The launcher's `Watchdog` ends such a run, and the simulation has none.
On real processes, with 800 ms and a `max_pause` of 20 s, the run ended inconclusive 23 s into the pause. Its reason said that the store had committed nothing, which was false: heartbeats took 3.2 s. It now names slowness too.

**Tried.** With those four times made four times as long, simulated runs passed at 450, 600 and 800 ms. At 1,200 ms the next fixed time stopped them, as a stream is sealed after 2 s of silence.
It was not kept. A single slow worker would then count as able, keep its share of the load and not carry it, so runs that pass today would have too little load.
A fix needs the leader to take slow nodes only while it has no quick ones, and every wait of the log to follow the measured round trip.

**Tests.** `SlowLinkSimulationTest.andItsLoadEndsIfEveryLinkIsSlow`, expected to fail; `WatchdogTest`.
