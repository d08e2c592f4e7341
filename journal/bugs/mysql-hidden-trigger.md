# On MySQL, `clean` dropped a table that had the user's trigger

**Found by** a model tester of MySQL, with the manual's grants.

**Cause.** MySQL shows no trigger to a login without `TRIGGER`, and no rows were taken for no triggers.

**Fix.** Such a login empties the tables and leaves them. Refusing it would have stopped every nightly run that follows the old manual. Before the tables are used again, the session's count of opened tables shows whether a write would fire a trigger that uses another table.

**Cost.** Without the grant, three empty tables stay after `clean` and `doctor`.

**Test.** `LedgersOnServers.aLoginWithNoRightToTriggersRunsAgainAndDropsNone`.
