# A saved binlog named no commit if the ledger had a setup

- **Found by** a model tester of the SQL adapters.
- **How it showed.** The old source was down, its binlog was in `old_logs`, and the id and the balance had one type. The lost commit got only bounds.
- **Cause.** To tell such columns apart, the reader asked a live member for the statements after the rows, at the saved file's offset. That failed, and the file was given up.
- **Fix.** `SavedBinlog.reader` takes the order that a live member has now.
- **Test.** `aSavedBinlogIsReadThoughItsTypesDoNotTellTheBalance`, on both servers. It was written after the fix, and fails on MariaDB with the fix taken out.
