# A setup's login missed one replica and stopped another

Found by a model tester of the change that confined setups. A replica that filters out `mysql.%` had views with no definer, so the run was inconclusive. One with a `PRIVILEGE_CHECKS_USER` stopped at the `GRANT`.

**Cause.** The login was sent through replication without asking whether the members would apply it.

**Fix.** Each member is asked before the first change, and the refusal says which login to use. Replicas that the plan does not list are not asked.

**Test.** `LedgersOnServers.aReplicaThatKeepsItsOwnLoginsNeedsALoginThatIsConfinedAlready` and `MysqlReplicasTest.noLoginIsSentToAReplicaThatAppliesWithLimitedRights`. **Cost.** On such a cluster an administrator's login runs no setup.
