# Naming a lost commit that nobody has read

With synchronous mode off, 2 of 10 red Patroni campaigns counted their loss and named no first commit. PostgreSQL's reply has no LSN, so only the WAL names a commit.
In the one that was traced, the leader was killed 0.3 s after a switchover, before its WAL had been read. In 29 later seeds, all 16 losses were named.

These options were weighed by reading. The last was built.

| option | why not |
|---|---|
| Return `pg_current_wal_insert_lsn()` from before and after the commit | It is exact only if no other session wrote between the two. Under load it gives bounds, which the finding has already |
| Return the transaction's id | It names a commit, but ids are not in the order of commits, so it cannot tell the first |
| Have the server search its WAL between those two positions | Each connection reads what all the others wrote, and the reply comes later. That narrows the very window in which a failover loses commits |
| Take the position at which the new timeline begins | It is a bound, and no commit |
| Read the old leader's WAL before `pg_rewind` removes it | It is exact, and the best of these. But Patroni rewinds before the server takes connections, so it needs the files: a copy by the launcher in a throwaway cluster, and a new command in a team's own |

## How the old log is read

| question | answer | why |
|---|---|---|
| From where? | Any member that still answers with it, and any files below `old_logs`. | A throwaway cluster sets that option to its own folder, so one reader serves it and a team's saved files. A member that stays down is read in place. |
| How under Patroni? | A script stands in for `pg_rewind`, and copies `pg_wal` first. | Hard links would not do: `pg_rewind` writes over the segment of the fork in place. Patroni 3.0.2 has no callback between the stop and the rewind. |
| Who proves that a commit is the first? | The harness: every transfer that is counted as lost must have a place. | A surviving commit just before it in the log is no proof, since an earlier failover may have lost others. So an adapter may give whatever it finds, and a missing file costs only the name. |
| How does a saved binlog get positions? | By counting on from a heartbeat that a live member has too. | The head of a file does not list what its member got with a clone. |
| What if the log goes away, or is slow? | Places are kept between looks, and a reading that outlasts one look serves the next. | A manager rewinds within seconds, and the exact count comes only at the close. |

Galera and MySQL's groups are not read in this way. Their positions do not follow the order of one member's binlog. That is still open: `GaleraNeighboursIT.aCommitIsFoundInTheLogsThatNameLostOnes` shows it.
