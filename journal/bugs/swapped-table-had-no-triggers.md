# With a journal, a sound swap of a table failed the run

**Found by** a model tester of the journal, on PostgreSQL. The table of accounts was copied under a lock into one that was made `LIKE` it, and replaced by that. Nothing was lost, and the run failed as `missing-leg` and `damaged-row`.

**Cause.** The new table had no triggers, so transfers committed with only their receipts listed. `DISABLE TRIGGER` did the same. A tool that copied the triggers first had its copying listed as writes to the bank.

**Fix.** Each transaction of the run's ends by asking whether all three tables have their triggers, and is refused if not. It asks after its writes, because only then does it hold the locks that keep a swap out. Each heartbeat makes or enables the triggers that are missing. A trigger lists nothing unless its table has the bank's name.

Putting the triggers back would not have been enough, since what commits in between is gone from the history. An event trigger would leave no gap, but needs a superuser.

**Cost.** One query of the catalog inside the server for each transaction, and one more round trip for a heartbeat or a spelled transfer.

**What is left.** Above read committed, a transaction that waits behind `DISABLE TRIGGER` still sees the triggers as enabled.

**Test.** `TriggerJournalTest.noTransferCommitsUnlisted...`.
