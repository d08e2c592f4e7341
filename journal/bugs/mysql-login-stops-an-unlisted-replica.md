# A setup's login stopped a replica that the plan did not list

**Found by** a model tester of [confined setups](../confining-a-mysql-setup.md). The first fix covered only the plan's members.

**Cause.** `CREATE USER` and `GRANT` went down the binlog, and a replica with a `PRIVILEGE_CHECKS_USER` may not grant.

**Fix.** If `SHOW REPLICAS` names a server that is no member, the login is made and dropped on each member, with `sql_log_bin` off. To refuse all such runs was simpler, but most unlisted replicas are harmless. To do it always cannot work under `super_read_only`.

**Test.** `MysqlReplicasTest.noLoginIsSentToAReplicaThatThePlanDoesNotList`.

**Cost.** With an unlisted replica, a member with `super_read_only` refuses the run. That replica gets the setup's triggers and views without their definer, for which a limited applier needs `ALLOW_NONEXISTENT_DEFINER`. A replica that is disconnected cannot be seen.
