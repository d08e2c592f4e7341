# One large piece of history ended its auditor

**Found by** a model that read the journal.

**How it showed.** The audit's oldest read was exempt from the bound on history in hand, so that something always finishes. A window larger than the heap therefore ended each auditor that tried it.

**Cause.** Tallies were made only from a whole capture.

**Fix.** No read may pass the bound. Work that would is done again page by page: tallies, receipts, and a search's parts and slices all add up. Its rows are not kept, and a question for some versions holds only those. Halving the piece was dropped, as one commit cannot be halved.

**Test.** `HistoryInHandTest`, whose expected failure now passes. `LargePieceTest` requires the same bytes from an auditor with 400 KB as from one with room.

**Cost.** Such a piece is read twice.
