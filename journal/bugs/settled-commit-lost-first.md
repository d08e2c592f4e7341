# A loss began with a settled transfer, and a later commit was proven first

Found by a model tester, with lost replies and then a restore: the store went back to 660, and the report said 670, with an "exact" count that was a sixth too low.

**Cause.** The log's search for lost transfers passed over those that were settled as committed. Yet the store had vouched for them, by taking a fence on top of the receipt, and the report counted them as commits.

**Fix.** They are counted, and can be the first. The log's running totals leave them out, so segments that have any are read; if those are trimmed, the figures are bounds. If one has no position, in a store whose replies give them, the finding is not proven first and its figures are bounds.
A first fix named the commit and left the count as it was. That still hid 146 of 893 lost transfers.

**Tests.** `LostTest.aTransferThatWasSettledAsCommittedCanBeTheFirstLost`, and the one after it.
