# A thousand real machines

## The question, written before any machine was started

Release 0.3.0 passed on 1,000 one-core machines, and failed when a third of its harness was cut off. [That cause](facts-cost-what-changed.md) is mended, and the
simulation of 1,000 machines agrees. But the simulation's bank and rate are a thirtieth of the real ones or less, it has no garbage collector or compiler, and it was wrong about this once.
32 cores hold some 150 nodes, and no real network. So only real machines can answer this:

On 1,000 machines at 60,000 transfers a second, with a third of the harness and the leader cut off, paused or killed, does a sound store pass, is load back at 80% within 15 s,
and are planted bugs named exactly within 10 s? Does that hold for 200,000,000 accounts, and for a cut in the network that the plan does not know of?

A smaller fleet does not answer it: 450 machines kept these promises before the deeds came, and what broke on 1,000 grows with the number of nodes that a fault hits.
The scripts are first rehearsed on 48 machines.

## The question for 500

1,000 machines were asked for, and refused: no more than 500 were to be had. So the question above stays open, and 500 are asked a smaller one. They can show whether the mended facts keep candidates idle
through faults on 150 nodes, whether bugs are named within 10 s at the full rate, which 450 missed, and what a real cut does. The rehearsal's 61 machines had nine readers, and could not carry the full rate through a fault.

## What 500 machines showed

Eight runs took 22 minutes, and with both rehearsals and the start 248 core-hours. [Performance](figures-before-0.4.0.md#the-largest-fleets) has the tables.
Each machine ran the plans one after another, sampled `/proc/stat` every 3 s, and kept a summary of its report. Times of strikes come from the store's own `planted.jsonl`; the machines' clocks agree within tens of milliseconds.

| asked | answer |
|---|---|
| Does a sound store pass? | Yes, on all 500 hosts, in three runs of three. Every host listed every fault, with all its nodes and its end. |
| Do the candidates stay calm? | Yes. Under load their median was 13 to 45% of a core, and it was no higher after three faults than before them. A successor led within 3 s of each planned fault. |
| Is load back at 80% within 15 s? | Yes in six faults of seven. In the seventh the timeline was wrong (below), and only the average over the fault is known: 97%. |
| Are bugs named exactly within 10 s? | Exactly, ten of ten. Within 10 s, eight: with 200,000,000 accounts the skipped entry took 10.9 s, twice. |
| A cut that the plan does not know of? | It passed, and bugs were named in under 4 s. The cut took some seconds to reach every machine. |

One more run put the 1,000 nodes of the larger plan on the 500 machines, so that the cut hit 308 nodes, as the one that broke 0.3.0. The lead changed once, and both bugs were named within 7 s.
But with two nodes on a core it carried 8,000 of its 20,000 transfers a second, and the median candidate's machine was half busy. It says little about the rate on 1,000 machines.

## What it found

- **The timeline showed no load for 18 s, and then a million commits in a second.** The counts come from the log. A leader that took over while a whole log group was away had no count for that group, and kept its predecessor's total until the other groups had made it up.
  Late in a night that would last for as long as the group was away, and the limit on unverified transfers was held against the same figure. `LogCounts` now carries the difference. That has a unit test, and has not run on a fleet.
- **The rehearsal found** a warning for each reply to a closed connection. The simulation of the same plan showed workers' marks reaching the leader twice after a finding. Both were mended before the 500 started.

## What is left

- 1,000 machines. The leader is the node to watch: it hears 400 workers and 42 candidates there, and on 500 the busiest candidate was at up to 93%.
- After a finding the busiest candidate was at 80 to 100% until the run ended. No profile was taken.
- With 200,000,000 accounts a failed check comes 4 to 6 s after the strike, and the search takes 4 to 7 s more. The 93 readers were at up to 100% then; 1,000 machines have 323.
- Each wide fault still has up to four candidates take over at once. All but one on each side of a cut gave way within a second.

## The question for 1,000, asked again

It is the one at the top, and is still open. The scripts have just run on 300 machines, where the leader's core was the one that was full, and on 1,000 it hears three times as many nodes.

They were refused again: no more than 500 were to be had. 500 left questions of their own, which need that many, as 160 storage nodes and 100 auditors are what a plan gives 200,000,000 accounts:
are bugs among those named within 10 s, now that a leader no longer tallies the opening under load? What does a run wait for after a finding? Does a real cut pass with that bank, and how soon is the planned rate reached?

Two runs were made, each with two bugs. The visit took 311 core-hours, most of them while the machines stood idle by mistake. The real cut and a sound run were not reached.

| a third and the leader are | `lost-acked-commit`: reported, named | `skipped-stream-entry` | the run ends |
|---|---|---|---|
| paused | 5.1 s, 10.4 s | 8.3 s, 12.4 s | 85 s after the fault |
| killed | 3.7 s, 7.5 s | 7.7 s, 12.5 s | 86 s after it |

So the guess about the opening was wrong. The time goes to the successor, which goes through 12 s of windows again with a full core. Load had its rate after 3 s, and kept it through the takeover.

All four commits were the planted ones, but none was proven first: both closes gave up as `closing-incomplete`, after waiting a minute for the looks at the members' sides.
One report therefore withdrew its count of verified transfers. The look for a branch went through 1,500,000 transfers for each member, on the leader.
It now ends at once if no member's slots are behind another's. That is the likely cause, not a proven one, and the change has not run on a fleet.
