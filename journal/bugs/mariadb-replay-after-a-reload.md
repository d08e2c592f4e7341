# A reloaded MariaDB replica was blamed for commits that it applied again

- **Found by** a model that tried other ways to reload a replica.
- **How it showed.** A replica was loaded from a dump, with no `RESET MASTER`, and the run failed with a `stray-write`.
- **Cause.** It logged the commits since the dump a second time, and a repeated GTID counted as the member's own commit.
- **Fix.** A repeat is passed over if the member's tables are no older than the commit. That compares two servers' clocks, so the replica's must not be behind by more than the dump's age.
- **Test.** `aGtidThatIsLoggedTwiceIsAnEditUnlessTheTablesAreYoungerThanItsCommit`.
- **Cost.** One query for each repeated commit.
