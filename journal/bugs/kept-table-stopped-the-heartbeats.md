# With a journal, a table that became a partition stopped the run

- **Found by** a model tester of the fixes to the SQL stores.
- **What happened.** On PostgreSQL, the table of accounts was renamed and attached to a new partitioned table of its name. Every heartbeat and transfer then failed, and the run was inconclusive. A view that took the name did the same.
- **Cause.** [The repair of triggers](swapped-table-had-no-triggers.md) looked only at what had the name. A parent cannot get a trigger whose name a partition already uses, and a view cannot get one at all.
- **Fix.** The heartbeat drops the partitions' own triggers in the transaction that makes the parent's. The triggers, their repair and the test at each commit all follow a view to its one table.
- **Test.** `aTableThatIsKeptBehindItsOldNameHasEachWriteListedOnce` in `TriggerJournalTest`.
- **Cost.** Each transaction has three more lookups in the catalog. Dropping a partition's trigger takes an exclusive lock, once.
- **What is left.** A view of several tables, or of another view, still stops the run, which is then inconclusive.
