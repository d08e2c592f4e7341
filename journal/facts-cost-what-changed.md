# Facts cost what changed

## The problem

On 1,000 one-core machines, release 0.3.0 lost its leader for good when the plan cut off a third of the harness, and missed both planted bugs. Every candidate was at 100%.
The cut made 309 deeds, one for each node. The facts kept the latest 256, about 36 KB. Each relay printed them twice to hash them, merged every part anew, and sent all parts if any differed.
Requests waited for the busy loop without a bound, and heaps grew by 500 MB in a minute. On one machine, twelve harmless faults on 24 auditors raised the candidates' CPU for the rest of the run.

The simulation saw none of it: its launchers had no deeds, and merging was free.

## What was chosen

| change | why |
|---|---|
| A part is cut into *slices*. Each slice, filing and sentence is encoded and hashed once, and a digest is the set of those hashes. A node sends what is not in the peer's last digest. | No part can forget to have a digest, as seven of twelve had. The same bytes serve every receiver and the disk. A merge that adds nothing returns the same object. |
| Long lists are cut into at most 32 buckets, by a hash of each item's key. | A new term or fault changes one bucket, and the digest stays under 3 KB. |
| One record for each application of a fault, with its nodes as bit sets. The latest 64 travel, and any that a command has to end. | A fault on 1,000 nodes is 1 KB. Two sets, owed and undone, merge where one flag cannot. |
| An ending goes with all the facts to a node that lacks it, and not at all to one that has it. | It went with all of them in every message until the last host left. |
| A node that looks for another contact takes the last contact's digest for the new one's. | It sent all its facts to each of three candidates, five times a second, just when they were busiest. |
| Counts of reading no longer cause a save. | They only help a pass, and kept a candidate's disk writing all the time. |
| One exchange of facts at a time with each peer. | See below. |
| A quarter of the heap bounds all that waits to be sent or answered. A connection takes more only while it holds less than is free. | With one plain limit, a paused peer would use it up, and healthy ones would be refused. |
| Frames that have arrived in part have a limit of their own, of the same size. One that finds no room ends its connection. | Not reading on would keep the calls, but a sender that is paused in mid-frame would then hold up every other large frame, and the beats behind them. Reasoned, not measured. |


In the simulation of 1,000 machines, from 3 to 5 s after a third of the harness is cut off, 0.3.0 gave the leader 14.1 MB a second and 140% of its core, and another candidate 10.6 MB and 162%.
The changes were made together, and were not measured one by one. [Real machines](thousand-machines.md) have their own entry.

## What lost, on paper

| option | why not |
|---|---|
| One hash for each whole part. | The chain changes with every heartbeat, and holds up to 10,000 terms. |
| Send the difference from the version that the peer confirmed. | A peer that has news of its own confirms no version that the sender ever had, so busy parts would travel whole. |
| Announce exhibits by hash, and fetch them when needed. | Every host writes its own report and evidence, so all need them. A hash that travels ahead of its exhibit also needs a rule for when the only holder dies. An exhibit is simply sent once to each node. |
| Strictly one update under way to each peer. | Behind a link of 1 s, a follower would hear its leader every 2 s, and take over. After a cut, a lost update would hide the leader for its whole timeout of 4 s. So updates go on five times a second, and all but one are without facts, in both directions. |
| Keep only each fault's latest application. | A host of a large fleet polls every 5 s, and would never hear that the one before had ended. And a campaign's plan has as many faults as the night is long. |

## What still grows

- A merge into a part walks that whole part, though only a slice has come. The chain is the largest, at up to 10,000 terms, and changes twice a second.
- A fault that a command has to end keeps one record for each entry of the plan.
- Each host's report lists the nodes of its last 500 faults, and is written once a second.

## Found on the way

`collect` held every host's report in memory, each with up to 500 faults of 300 nodes. It now keeps the fullest. And each message was held against a list of the nodes of a cut, three times; that is now a set.
