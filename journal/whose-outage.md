# A node that is cut off cannot blame the store

**Problem.** Two log nodes were cut off for 10 s. A sound store got an outage of 9.2 s, and the run missed `max_outage`.

**A wrong guess.** The workers' hanging rounds were suspected first, but no worker had a call at the store. A log node may stand in as lead
auditor. Each one that was cut off led itself, failed to write its heartbeats, and told of that as the store's outage once it was back.
The simulation then showed the same for a worker that is cut off while the others wait for the log: 6 s in each of 6 seeds.

| option | outcome |
|---|---|
| Let the launcher excuse the time of its own faults | It does so for some cases already. It knows nothing of a cut that nobody planned. |
| Let a node blame the store only while it hears most other nodes | Not built. A majority can be cut off from the store together. |
| Record when heartbeats did commit, and let that refute a lone node's wait | Chosen. |

A worker that has orders from a leader is not cut off, so its waits always count. That keeps the outage of one shard, during which heartbeats
commit. Both cases now give the harness the whole outage, and the ten earlier simulations of real outages are still right to half a second.

If every node that can lead is cut off from the store, and the workers cannot log, no heartbeat commits anywhere. Nothing refutes the lone word then.

## A pause of the store during such a cut

A tester saw two pauses of the reference store, while log nodes were cut off, reported as over a second longer than the pause. No independent client ran beside them, and the store needs time to elect a leader after a pause.
With such a client, two pauses of 4 s were gaps of 4.3 s each, and the report gave 4.3 and 4.6 s. In 24 simulated runs the report was within half a second. So nothing was changed, and the simulation is kept as a test.

## A short outage during which the log dies

The promise check saw a store with no leader for 2.5 s, of which the report gave the store 1.0 s. Two log nodes had been killed at that moment, so the workers stopped asking. The lead auditor's own tries counted only after 2.5 s, the time after which it takes the store to be out of reach.

| option | outcome |
|---|---|
| Count a try that the store refused at once | Not built. A store that stands still refuses nothing. |
| Count every wait of half a second | Not built. Behind a slow link every heartbeat takes that long. |
| Count a wait of half a second plus four times what the last write took, and 2.5 s at the most | Chosen. Simulations of a refusing store and of one that stands still are right to half a second. |
