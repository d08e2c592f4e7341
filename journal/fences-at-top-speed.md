# Fences at top speed

## The problem

At top speed on 32 cores, the load took 17 to 25 s to recover from outages of the store that lasted at most 2 s.

A run of 60 s had the commit leader killed at 16 s and its successor paused at 28 s, for 2 s each. The workers were back at their rate within 2 s each time.
But nothing was verified from 14 s on. At 39 s the store's budget for history was nearly used, and the load paused for 19 s while the audit "waited for the intent log".

Each outage leaves the attempts in flight with no reply, which is up to 120,000 at that rate. Workers fence them at once. The audit must then read each fence back, after a heartbeat that was sent later than the fence.
A deputy handed the leader 2,048 fences at a time, and the leader dated each fence by the moment at which it was handed over. So each batch waited for a new heartbeat, and fewer than 8,000 fences a second were read back.

## The options

| option | result |
|---|---|
| Larger batches alone. | Not built. A batch of 120,000 would be sent again ten times a second until its heartbeat came, and a fleet's leader has one core. |
| **A fence is dated by the poll of the log that first told of it.** The leader already knows how many heartbeats it had sent when it heard of each poll. Batches hold 4,096, the oldest first. | Only the first batch waits for a heartbeat. With 100,000 fences in 5 s, the simulated audit lags by 2.9 s at most, against 13.5 s (`ManyFencesSimulationTest`). |

The check is as strong as before. A fence is acknowledged before its settlement is logged, so any heartbeat that was sent after the leader heard of that poll is later than the fence.

## A wrong guess

The first suspect was the gauge for readers of single rows, which lets the load rise by only a tenth every 2 s after a cut. It set no limit in that run.
It is that slow when it does cut: with readers that were starved on purpose, the load fell from 1,225,000 to 478,000 a second, and had reached only 822,000 after 12 s.
Two quicker rises were tried. One doubled the step after two good turns, and one went straight back to 70% of the load at which the readers had fallen behind.
With either, the load settled above what the readers of `ReadPaceTest` can carry, so neither was kept.
