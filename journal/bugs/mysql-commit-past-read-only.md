# A superuser's commit slipped past read_only

**Found by** the model that [confined setups](../confining-a-mysql-setup.md), by reading. A commit that waited for the lock under which the setting changes went through afterwards, and was that member's alone.

**Cause.** The test of `read_only` came before the commit, and the server does not repeat it for a superuser.

**Fix.** Such a login commits with `SET @@autocommit = (SELECT … FOR UPDATE)`. That one statement holds the lock which the setting waits for, from its test through its commit. Other logins need no test of ours, and send a plain `COMMIT` again. A procedure with a weak definer would do as well, but needs a new login on every cluster.

**Test.** `LedgersOnServers.aSuperusersCommitThatMeetsASwitchoverIsRolledBack`, on both servers.

**Cost.** A superuser's commit opens one more table, and its rollback takes one more round trip. Not measured.
