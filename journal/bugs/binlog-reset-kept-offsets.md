# A binlog that was reset was never read again

- **Found by** a model tester of MySQL and MariaDB.
- **How it showed.** After `RESET MASTER`, a member's history stayed unavailable.
- **Cause.** Feeds began at offsets of an earlier file with the same name.
- **Fix.** A remembered place names its commit. A feed that does not find that commit drops all places.
- **Test.** `aBinlogThatIsResetIsReadFromItsNewStart`.
- **Cost.** One failed feed after a reset.
