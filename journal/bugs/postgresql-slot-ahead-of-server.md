# A loss of thousands of transfers was counted as 0, and blamed on sound standbys

Found by a model tester. The primary crashed, and a page of its WAL from before the slot's restart point was zeroed. Recovery ended there.
The finding named no commit, and the close waited a minute for its search.

The slot had outlived that WAL, so it stood ahead of the server, which still listed it as sound. No history could be read, so no snapshot could
be rolled back, and the search saw no copy's slots. The first guess was a fault in the search, which was right once it could read.

A slot that is ahead of its server now counts as lost, and is replaced. So is one at whose restart point the sender finds no record, as when the
WAL has grown past it again.

Test: `UpkeepTest.aSlotThatIsAheadOfItsServerIsReplaced`.
