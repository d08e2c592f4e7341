# A group's commits were misordered after a switch and back

- **Found by** a model tester of MySQL and MariaDB.
- **How it showed.** A sound group failed when a member caught up on two switches of the primary.
- **Cause.** Blocks of GTIDs were ordered by a timeout, which a fast reader never reached.
- **Fix.** A commit from another server releases all that are held.
- **Test.** `primariesThatTakeTurnsKeepTheirOrderHoweverFastTheBinlogIsRead`.
- **Cost.** None.
