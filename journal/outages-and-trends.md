# Outages, objectives and trends

An outage that grew from 22 s to 47 s passed twice, unremarked. To gate on outages they must be right to half a second, and a comparison must stay quiet on noise.

## Dating an outage

`tools/outages` sets the report beside a client that writes to every member with the store's own tools. The simulation does the same with a store that is out for exactly 15 s.

| tried | result |
|---|---|
| Count the leader's failing heartbeats as the tries | 15.6 and 15.8 s, since the outage ended when the leader ordered load again. With no leader, as after a freeze, 2 to 4 s were `unknown` |
| Workers whose lease runs out in an outage send single transfers; every candidate dates its own failed writes | within 0.5 s in all four simulated cases, which all failed before |
| Date by the last sending, as for pauses | where answers took 0.3 s, gaps of 0.6 s were listed. Outages now go by prompt acknowledgements, and pauses keep the safe bound |
| A trickle only after the lease | a frozen etcd leader: 2.2 s against the client's 1.0 s, as every call waited for its timeout. The reference store: 0.6 s against 1.3 s, as a worker rested after a round in doubt |
| A trickle also beside a round that hangs, no rest after doubt, and etcd's writer leaves a silent member | etcd within 0.45 s in all five |
| Count every read as a try | where nearly all transfers overdraw, 11 s were put on a store that was offered nothing. A read now counts only if it fails or hangs |
| Count every sending as a try | workers that ran for 3 ms in every 400 put 0.8 s on a sound store, and so did a cold JVM's first calls. Now a wait counts after three of the node's own ticks, or fifteen before its first commit |
| Give every late acknowledgement the whole time since its sending | transfers that waited for a MongoDB election cut an outage of 11.4 s into 7.4, 2.9 and a part of the next. What was sent into an outage now ends it when it is acknowledged |

A trickle's commits end an outage but no pause. Otherwise seconds at ten transfers a second would count as load, and a sound run could miss `min_load`.
Writes of markers were the other option. They cannot see a store that takes a marker but no transfer.

Workers that a fault cuts off cannot tell that from a dead store. The launcher can, so it makes that time the harness's.
A real run then put 2.1 s after the cut on the store, while swallowed calls timed out. Such a rest is now `unknown`.

The leader was killed, frozen and cut off, and then all three again with a third of the harness dead. One run of each store, on three busy cores. The report less the client, in seconds:

| store | with a trickle only after the lease | now |
|---|---|---|
| reference | **-0.7** to 0.0 | 0.0 to +0.2 |
| etcd | -0.4 to **+1.2** | -0.3 to +0.2 |
| PostgreSQL | -0.1 to +0.4 | 0.0 to +0.3 |
| Patroni, two kills | +0.5 and **+0.75**, through PgBouncer | 0.0 and +0.1, with no pooler |
| Galera | +0.1 to +0.2 | 0.0 to +0.2 |
| MongoDB | -0.2 to **+0.7** | 0.0 to +0.2, and once **+0.56** |

The client was wrong twice. On the reference store it stayed with a leader that was cut off from all but itself, so it now has three connections that each leave one node out.
In a second run on etcd it saw 2.8 s and the report 1.6 s; etcd's own log has the new leader after 1.5 s.
MongoDB ran at 20 transfers a second. At 100 those cores took a second for each of the client's writes, and nothing could be compared.

### On starved cores

That +0.56 s was first put down to the driver's minimum heartbeat of 500 ms. Its source says otherwise: with a streaming monitor it hears of an election at once.
A trace of every command, and runs on other stores, showed these causes.

| cause | seen | now |
|---|---|---|
| An answer that took over a second counted from its sending | 9.1 s where the client saw 5.5 s; on MySQL, an outage of 2.8 s that had 22 acknowledged batches | it counts when it came, unless the worker slept meanwhile |
| A batch was acknowledged with its slowest transfer | the first commit came 0.6 and 0.8 s before the outage's end | adapters say when each answer came |
| The driver logs in to a new primary at its first use, one connection at a time | about 55 ms for each, on cores that were not starved | two connections to every member stay open |
| Eight tries that hung stopped the trickle | simulated: an outage of 2 s was off by over 0.5 s in 3 of 3 | it goes on at half the pace, up to 32 |
| A gap was listed only once it was over, or a pause | a run that ended in a failover of 7 s gave that fault no outage | the store's part is listed after a second |
| Recovery counted from the fault, and the outage from the last commit before it | 3.3 s beside 3.4 s | recovery is at least the outage. Moving its start to the last commit would have changed every figure |

With all six, six kills of MongoDB's primary at 100 transfers a second were within 0.11 s of the client, on six cores that two PostgreSQL clusters shared for part of the run.
What each gains by itself was not measured.

The first form of the second fix dated no answer at all, as it read a count before that was made. Its unit tests passed, and the simulation caught it.

## Keeping a night

Putting every outage into the facts would make what each node hears and saves grow with the night. The facts keep the latest 400 and the longest 100, and launchers keep all.
Eight driven hours with 10,731 faults and outages give a `report.json` of 1.36 MB, and a page of 92 KB.

Latency by fault needs each fault's recovery first, so the workers' files are read twice. A histogram for each second would need one pass, and memory that grows with the run.

## Recovery

"A second at 90% that is kept" cannot be tested second by second: at 50 transfers a second a second has four rounds or five. A mean over 3 s is fooled by the burst that makes up for a short stall.
So the rate counts as lost when commits have fallen 0.4 s behind 90% of it, and recovery is the first good second after the last such time.

## Trends

Each figure carries its own resolution. A short run's 99th percentile is set by its one worst moment, so what it has above the run's better quarter is taken for chance.
The floors of 2 ms and 20 ms are judgement, not measurement. A campaign draws its faults' lengths, so its resolution also takes four standard errors of its runs.
In 1,000 drawn pairs of campaigns of 1 to 10 runs, outages of 1 to 5 s never gave an alarm, and 22 s against 47 s always did.
