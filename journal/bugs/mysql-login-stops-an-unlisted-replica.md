# A setup's login stopped a replica that the plan did not list

**Found by** a model tester of [confined setups](../confining-a-mysql-setup.md). The first fix covered only the plan's members.

**Cause.** `CREATE USER` and `GRANT` went down the binlog, and a replica with a `PRIVILEGE_CHECKS_USER` may not grant.

**Fix, for plain tables.** They have no definer. So the login is made on the source alone, with `sql_log_bin` off, and dropped once the setup has run. It lacks the privileges to make anything that has a definer. No replica is asked about, since none gets a statement on logins.

An earlier fix did that on each member, and only if `SHOW REPLICAS` named a stranger. It missed a disconnected replica, and refused every cluster with `super_read_only`.

**Open, for views, routines, triggers and events.** Their login still goes down the binlog, and the run is refused if a stranger is connected. These were weighed by reading, and none was built, but for the first:

| option | why not |
|---|---|
| Keep only the login out of the binlog | A limited applier stopped at objects with no definer, and a model tester showed that `mysqldump` failed there. A member with `super_read_only` cannot get the login at all. |
| Log the objects with the administrator as their definer | After a promotion the ledger has all of that login's rights. The server can list the tables that a trigger may write, but not a `SET GLOBAL` or `KILL` in a rare branch. |
| The same, and swap the definers on each member as it is promoted | Each member that is demoted again keeps the login for good. |
| Refuse every administrator's setup of that kind | It needs no guess, but refuses the default login on a lone server. |
| Log `CREATE USER`, and grant outside the binlog, or by writing `mysql.db` | A limited applier may lack those rights too, and a member with `super_read_only` gets no grant. |
| Ask each replica that `SHOW REPLICAS` names | That would send the plan's password to a host that the plan does not name, and misses one that is away. |

So the definer must be a login that replicas already have, or they must apply a new one. Only the user can give the first: a login with just `GRANT ALL` on the run's database.

On MariaDB, an unlisted replica was given ten filters in turn, on the database `mysql` and on single tables of it. None stopped it. Two that ignore `mysql.tables_priv` let the locked login in and not its `DROP USER`.

**Followers.** The refusal also met a replica that was one of the plan's followers, and so could not be listed as a member. The claim is now told of followers of its own kind, and asks each what it asks a member, and for its own replicas. One that cannot be asked is a stranger as before, so nothing new is refused.

**Test.** `MysqlReplicasTest.aFollowerIsAskedWhetherItAppliesLogins`, `LedgersOnServers.noReplicaHasToApplyTheLoginOfASetupOfPlainTables` and `MysqlReplicasTest.noLoginIsSentToAReplicaThatThePlanDoesNotList`. Each class has one more that is expected to fail.

**Cost.** None.
