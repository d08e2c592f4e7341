# Four seeds still give a wrong entry or figure

**Found by** the simulation, in model developers' sweeps of new seeds. Each run fails, as it should.

| schedule | seed | what is wrong |
|---|---|---|
| a loss, with slow links | 9600005 | 387 transfers are lost, from version 23. The entry says "at least 2", and names version 461, as not proven first. Its bounds hold. |
| the same | 9600061 | The commit and the count are right, but the surviving balances are not all checked, so the count stays a lower bound. |
| two bugs on every copy, with 8 accounts | 9600232 | The misrouted credit is named. The later commit that is applied twice gets no entry. |
| damaged slots | 36 | Deleted receipts are called a `wrong-read`, as a later read finds the slot written again. `verified_through` stays past the damage. |

**Status.** The first seed now gives [bounds and no commit](../only-a-known-start.md); its count was [held up by a clock](sweep-of-losses.md). The second still gives lower bounds.
The two bugs were joined by a transfer that only shared a position with the wrong one, which no longer counts. The fourth is [mended](verified-past-a-damaged-slot.md).

**Test.** `OpenSeedsSimulationTest` has the second. A change of timing redraws a seed, so one that begins to pass does not show a fix.
