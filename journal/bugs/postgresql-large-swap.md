# A swap of over 200,000 accounts had no verdict

**Found by** the model that built [the history across swaps](../postgresql-history-is-the-wal.md), as its limit. A model that mended it found a second bug by reading: a larger write under a savepoint was cut off at 200,000 rows, and given as whole.

**Cause.** Where the WAL lacks old rows, the parser kept each row's last write as objects, and so had to cap them. A subtransaction's note that it had met the cap was not passed to its parent.

**Fix.** Balances are kept in pages of numbers, and an open copy is folded into those. The parent takes the note over.

**Test.** Two in `UpkeepTest`, of 210,000 rows.

**Cost.** 8 bytes for each account, and twice that as the copy commits. A copy under a savepoint still meets the cap.
