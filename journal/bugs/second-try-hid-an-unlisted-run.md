# A second try hid an inconclusive run

**Found** by a model that read the code of `collect`.

**Cause.** A run whose line was lost counted only if it had a violation. If it was inconclusive or had missed an objective, a second try of its part made the night a pass.

**Fix.** Any run that came to its own end counts. One that was interrupted counts only for a violation.

**Test.** `CampaignPartsTest.aSecondTryHidesNoInconclusiveRunWhoseLineWasLost`.
