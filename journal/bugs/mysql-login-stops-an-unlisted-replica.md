# A setup's login stopped a replica that the plan did not list

**Found by** a model tester of [confined setups](../confining-a-mysql-setup.md). The first fix covered only the plan's members.

**Cause.** `CREATE USER` and `GRANT` went down the binlog, and a replica with a `PRIVILEGE_CHECKS_USER` may not grant.

**Fix.** If `SHOW REPLICAS` names a server that is no member, the login is made and dropped on each member, with `sql_log_bin` off. To do that always cannot work under `super_read_only`.

At first that replica still got the setup's views and triggers, without their definer. A limited applier stopped at those, and a model tester of the fix showed that `mysqldump` failed there. So such a setup is refused before any change.

**Test.** `MysqlReplicasTest.noLoginIsSentToAReplicaThatThePlanDoesNotList` and `anUnlistedReplicaGetsNoViewWhoseDefinerItLacks`.

**Cost.** With an unlisted replica, an administrator's login runs only a setup of plain tables, and none if a member has `super_read_only`. A replica that is disconnected cannot be seen.
