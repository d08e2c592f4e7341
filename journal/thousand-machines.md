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
