# A slow node was worse than a dead one

Found by model testers of the core and of the audit, with links of 300 to 600 ms.

| what showed | cause | fix |
|---|---|---|
| A real loss gave no finding, and our log was blamed. | A look at the slots had 1.5 s, every time. The ruling did not ask whether one had ended. | Limits grow with the measured round trip, and after a late answer. The ruling needs a look. |
| A loss on every copy was blamed on one, as proven. | The same limit, and each look dropped what the last had seen. | A copy's slot stays in the exhibit. Proof needs every copy. |
| With one auditor dead and one slow, a lost commit was missed. | All work went to the slow one. Its calls to the log, and its appointment as deputy, timed out after 1 s, every time. | A far auditor gets no work. Both timeouts double. |

Distance is relative to the nearest node. A fixed bound would give a whole fleet's reading to a leader that is far from all of it.

**Tests.** `SlowLinkSimulationTest`, `PatienceTest`.
