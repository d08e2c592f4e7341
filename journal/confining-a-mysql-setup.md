# Confining a setup on MySQL and MariaDB

A setup [dropped a user's database](bugs/mysql-setup-changed-other-databases.md). These servers cannot roll DDL back, so nothing can be tried first and judged afterwards. A session cannot give up its login's own privileges either.

| option | why not, or why |
|---|---|
| a longer list of statements | a comment, `PREPARE` or a procedure gets past any list, and no list sees a trigger's writes |
| a procedure with a weak definer, which prepares each statement | MySQL cannot prepare `CREATE FUNCTION` or `CREATE TRIGGER` |
| always make a login | the manual's login cannot, and needs none |
| refuse every login with further privileges | root is the default |
| use the plan's login if it can change nothing else, and otherwise make one | chosen |

Only the last was built. `Grants` reads `SHOW GRANTS` in every role, and knows the privileges that only read; any other counts as a change.

The load keeps the plan's login. Triggers and routines run with their definer's privileges, so the new login needs no password after the setup has connected, and is locked then. No node or file ever has that password. A routine with `SQL SECURITY INVOKER` is made again as `DEFINER`; on Galera, `ALTER FUNCTION` changes only one node.

The login stays until `clean`. Dropping it when the run ends would leave routines that nobody can call while looking into a finding, and views that fail.

Two things were not as expected. MariaDB lets a login add a foreign key to a table that it can only read, so the rehearsal looks for those. And a new MariaDB opens the databases named `test` to every login, which counts only while they hold something.

Any login may change its own password, and no privilege governs that. A setup that runs as the plan's login still can.

## No login replicates any more

The login that stayed as a definer had to reach every replica, and one that may not apply a `GRANT` [stops for good](bugs/mysql-login-stops-an-unlisted-replica.md). The run asked each member and follower for its filters and its applier's rights, and counted the replicas that were connected. That still missed a replica that was away, and refused replicas that would have come to no harm.

| option | why not, or why |
|---|---|
| ask more of the servers | None of them knows a replica that is away. |
| make the login on each member, outside the binlog | A replica that the plan does not list would get triggers whose definer it lacks, and `super_read_only` forbids it. |
| keep the replicated login for throwaway clusters | Their own login can change only the run's database, so only tests would ever have reached that code. |
| refuse, and print the statements that make a confined login | Chosen. The user knows the replicas, and makes one login once. |

So the paragraphs above on definers describe what is gone, with the remaking of `INVOKER` routines and the questions to replicas. A setup of plain tables still gets its login outside the binlog. `clean` still drops a login that release 0.5.0 left.
