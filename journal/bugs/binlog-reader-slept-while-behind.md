# The binlog reader slept while it was behind

- **Found by** a model tester of MySQL and MariaDB.
- **How it showed.** Over TLS, a large binlog made a sound run inconclusive.
- **Cause.** A slow read, as in decrypting a record, was taken for a wait for the server.
- **Fix.** It sleeps only if far less than a record came since the last slow read.
- **Test.** `UnreadEventsTest`.
- **Cost.** At high rates the reader may wake more often.
