# Naming a lost commit that nobody has read

With synchronous mode off, 2 of 10 red Patroni campaigns counted their loss and named no first commit. PostgreSQL's reply has no LSN, so only the WAL names a commit.
In the one that was traced, the leader was killed 0.3 s after a switchover, before its WAL had been read. In 29 later seeds, all 16 losses were named.

These options were weighed by reading. None was built.

| option | why not |
|---|---|
| Return `pg_current_wal_insert_lsn()` from before and after the commit | It is exact only if no other session wrote between the two. Under load it gives bounds, which the finding has already |
| Return the transaction's id | It names a commit, but ids are not in the order of commits, so it cannot tell the first |
| Have the server search its WAL between those two positions | Each connection reads what all the others wrote, and the reply comes later. That narrows the very window in which a failover loses commits |
| Take the position at which the new timeline begins | It is a bound, and no commit |
| Read the old leader's WAL before `pg_rewind` removes it | It is exact, and the best of these. But Patroni rewinds before the server takes connections, so it needs the files: a copy by the launcher in a throwaway cluster, and a new command in a team's own |

The finding keeps its bounds, a lost transfer and the count, and `UpkeepTest` its expected failure.
