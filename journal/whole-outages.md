# One outage must not be reported as two

**Problem.** The promise check once saw an outage of 6.4 s on a MySQL group reported as two, of 0.7 and 5.7 s. The cores were starved, and every fifth reply was being lost. `max_outage` could have been met wrongly. The run's folder was not kept, and four more runs of that scenario, at load averages of up to 180, cut no outage.

So we read the code for every way in which a time with no acknowledged transfer could be cut, and wrote a test for each. All of these tests failed.

| how an outage was cut | now | test |
|---|---|---|
| A settlement counted as an acknowledgement, and was dated when the worker took it up. | A settlement ends no outage, and no wait of its worker. | `WholeOutageSimulationTest` |
| Word that could be up to a second late was dated when it came, though outages are promised to half a second. | The limit is half a second. Later word counts for both neighbours, and the longer stays whole. | `PauseFinderTest` |
| Outages were settled with the pauses, and cut at the moment up to which the pauses were settled. That moment is the end of a round, which can be seconds after the round's first acknowledgement. | An outage is settled as a whole. | `PauseFinderTest` |
| A restarted worker dated its acknowledgements by an order that had been waiting, and so put them inside the outage. | It keeps them by its own clock until further word has borne the time out, as readers do. | `WorkerHealthTest` |
| A brief try parted two of the harness's parts. The objective takes neighbours with one cause for two outages. | Such neighbours become one part. | `PauseFinderTest` |
| The launcher made an `unknown` part the harness's, next to another of the harness's. | The same. | `RecoveryTest` |
| A fault was given the longest of the store's parts, where the objective took their sum. | Faults, and so trends, take the sum too. | `RecoveryTest` |

The first row is the likely cause of what was seen. In six of six simulated runs, in which a worker took up the answer to a fence 0.6 to 0.9 s late, the outage was cut after 0.7 to 0.9 s. The lost run cannot prove it.

The same simulation showed something worse. A store that went on committing for 3 to 7 s, and acknowledged no transfer, was given no outage at all or one of 0.9 s.

These do not cut an outage: heartbeats and fences, which only decide its cause; a repeated status, since spans merge; and a change of lead auditor, since the unsettled spans are facts. Word that is lost with a worker can only make an outage longer.

## The design

| option | outcome |
|---|---|
| Date a settlement from its transfer's sending to the answer of its fence | Not built. It would mend the run that was seen, and leave the store that commits and never answers with no outage. |
| Join neighbouring outages in the report | Not built. A single real acknowledgement parts two outages, and the report cannot tell that from a cut. |
| Find outages from acknowledgements alone | Chosen. They used to be the gaps between acknowledgements that lay within gaps between commits, so either series could cut one. Commits now decide only the pauses. |

**A wrong guess.** We first thought that a settlement needs only a read, which a deposed primary might still answer. It needs an acknowledged fence, so it was the worker that was late, and not the store.

## On a real group

The scenario `mysql-group` ran four times after the change, on three overloaded cores, with its folders in memory. Each of the 20 gaps of over a second lay within one outage.

The promise check objected to three of those runs, and was wrong. For example, it had an outage of 2.0 s for a gap of 1.4 s. Each time, the gap began with answers that paused workers read as they woke, over four seconds after the sending. The report rightly does not date such an answer by the waking, and did not before this change. The four runs before the change had no such objection, probably because settlements parted those outages.

The check now lets an answer end an outage or not, if its own worker was paused while it waited. It also requires that the longest gap is one outage, which it had only checked for faults of a leader. The same four records then held.
