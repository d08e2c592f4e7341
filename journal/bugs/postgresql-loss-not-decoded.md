# A commit that is lost before it is decoded has only bounds

Open. Recorded in the project's own manual. A commit's version is the start of its record, and PostgreSQL tells a client only where the WAL ends, which others' commits
move too. So the audit learns a version only from the WAL. If that is lost first, the finding has bounds, the first lost transfer and the count.

After a crash that loses the WAL itself, nobody can know the version. After a failover it is still in the old primary's files, until that member is rewound or cloned.
A member that is down serves no WAL, and the run has no access to a user's files. Reading a throwaway member's `abandoned-wal` was not tried.

Test, expected to fail: `UpkeepTest.aReplyNamesItsCommit`.
