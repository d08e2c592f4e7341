# Failover for MySQL and MariaDB with replicas

## The problem

Neither server elects, so a throwaway cluster needs an operator. Each commit that this operator loses, or lets a client see and then
undoes, is a false alarm against the store.

## Who may choose the next source

PostgreSQL's rule, any two members, is not safe here. A replica acknowledges a commit once it is in the relay log, which is not synced,
and which MariaDB drops at each start. After a crash of all, two replicas may both lack a commit that the source has.

| option | |
|---|---|
| sync the relay log, and apply it after a start | not built: one sync for each event, and no help on MariaDB |
| always wait for the old source | no failover while it is held down |
| **count a replica only if it has caught up in this life** | chosen: `SourceElection` |

The price: when a replica and the source die together, nobody is promoted until the source is back. **That is still open**, and `MysqlReplicasTest` shows its cause.
While both are down no rule can do better, since they alone may have an acknowledged commit. Once the replica is back, only the first option would.

## Keeping the old source's commits out of sight

Crash recovery commits all that waited for a replica: 12 and 47 transfers in two runs. MariaDB can cut them off (`init_rpl_role`), but the operator
may need that member as the only whole copy, and MySQL cannot. So every server starts closed to the run's login, is compared with the source, and
opens once it has caught up. `diverged = "rejoin"` skips the comparison, and the audit then fails the run.

## Cloning

`CLONE INSTANCE` needs a recipient that is already initialised, which took 5 s. `CLONE LOCAL` on the donor took 0.4 s, and needs no client program.
Debian's `mariadb-server` has no `mariadb-backup`, so MariaDB gets a dump. Replaying the binlog from its start works only until that expires.
A clone has no earlier binlog, so what the audit had not read there is checked by snapshot only.

## A group behind relays

With the `MYSQL` communication stack the members talk on their clients' ports, and a member may call itself by its relay's port. So a group needs neither
Galera's second hop nor a key of its own.

## What failed

- `SET GLOBAL gtid_binlog_state = @@gtid_slave_pos` hung MariaDB 10.11.19, which then took no connection. Through a user variable it works.
- A MySQL replica was denied with a password of 40 characters. Clusters' passwords now have 32.
- On overloaded cores an elected source was not reached in time. The next election took the old source, which was most advanced and still cut off, again and again.
  Now a term that never took writes hands on what it was elected with, so any member that has that much can be next.
- A member that was expelled while cut off said for 3 s after the heal that all were online. A campaign took the group for well and cut its primary off, which stopped commits for 54 s.
  A group is now well only when each member sees all three.
- An order to restart a life that had already ended was never taken, and the member was never asked again. Orders now name their life.

## Campaigns

Seeds of 12 s, at 100 transfers a second on 2,000 accounts, most with one auditor. Two or three ran at a time on four overloaded cores. 38 ran on MySQL 9.6.0, and MySQL's others on 8.4.2.

| cluster | seeds | passed | failed | inconclusive |
|---|---|---|---|---|
| MySQL, semi-synchronous | 32 | 32 | 0 | 0 |
| MySQL, group | 30 | 30 | 0 | 0 |
| MariaDB 10.11.19, semi-synchronous | 30 | 30 | 0 | 0 |
| MySQL, asynchronous | 30 | 20 | 10 | 0 |

`mysqlbinlog` shows a real loss in each of the ten. The count is that of the old source's own transfers in nine, and one fewer in the tenth. Six name the first lost commit, and four name none.
