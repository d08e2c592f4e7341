# A reloaded replica kept its life

- **Found by** a model tester of MySQL and MariaDB.
- **How it showed.** A running replica that was loaded from a dump was accused of going back.
- **Cause.** Its life changed only with its process.
- **Fix.** The life includes when the table of markers was made. That of the accounts would also excuse going back at each schema change.
- **Test.** `aMemberWhoseTablesAreLoadedAnewBeginsALife`.
- **Cost.** One more look at the catalog for each state.
