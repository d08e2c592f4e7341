# One flaw gave two entries if its second strike looked like a wrong amount

**Found by** the simulation.

**How it showed.** Where commits share a position, a fee that was never credited gave a `missing-leg`, and later a `wrong-amount`.

**Cause.** Another commit's write of the same row hides that a leg is missing. The grouping allowed for that only if the hidden strike came first.

**Fix.** It allows for it in either order.

**Test.** `PaymentSimulationTest.aFlawThatShowsAsTwoKindsAtSharedPositionsIsOneEntry`, which was a known issue.

**Cost.** A lost update of exactly one leg, at a shared position after a torn commit, joins that commit's entry.
