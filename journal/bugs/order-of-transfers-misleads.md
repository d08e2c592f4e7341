# The sound members are blamed for one that went back unseen

**Open.** It was known from reading the code, and an earlier schedule had not shown it. A model developer then had one member go back by a fifth of a second, and take a transfer that had been sent before that. In 2 of 40 seeds the three sound copies were said to have lost what this member alone had acknowledged.

**Cause.** Either side lacks what the other has, from the same version on. Which went back is decided by whose transfers come later in their streams. In one seed a delayed transfer came before the lost ones in its stream. In the other, the two sides' transfers shared no stream.

| option | verdict |
|---|---|
| Go by a transfer that was sent after a lost one had been answered | No. A member that keeps what the others lost can take such transfers too. |
| Go by most of its transfers, and not by all | No. The same member would be blamed, and the second seed stays wrong. |
| Go by who has restarted | Likely right, and not built. The tokens tell it, but are remembered only on a store with no history. |

A third seed, with no history and positions of their own, gave a `split-brain` on the right member with bounds in that member's positions. It was not traced.

**Test.** One in `SoundCopiesSimulationTest`, which is expected to fail.
