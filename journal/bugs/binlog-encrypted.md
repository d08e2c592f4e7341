# An encrypted binlog was not read

- **Found by** a model tester of MySQL and MariaDB.
- **How it showed.** MariaDB with `encrypt_binlog` was inconclusive.
- **Cause.** The event that starts encryption was taken for an unreadable commit.
- **Fix.** Unknown events that the server flags as ignorable are passed over.
- **Test.** `CommitReaderTest`.
- **Cost.** None.
