# A publication that was altered and put back gave a false finding

**Since replaced in part:** [the raw reader now reads across rewrites, swaps and dropped slots](../postgresql-history-is-the-wal.md), and a move to another cluster can pass.

Found by a model tester. A table was taken out of the run's publication for a second, and a sound commit was named as a `missing-leg`.
The same trick could hide a write from the history.

The check looked at what the publication is now, while the server decodes by what it was at each commit. Its comment now holds a seal: the
publication's OID, and the `xmin` of its rows in the catalog. No change can be undone without breaking that, and the run cannot pass. It [goes on with a new publication](../history-gone-for-good.md).

Test: `UpkeepTest.aPublicationThatWasPutBackHidesNothing`.
