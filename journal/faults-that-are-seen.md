# A fault counts once it is seen

## The problem

With `store.commands.kill = "true"` a run passed as "1 applied". Patroni exits 0 when it refuses a switchover, so a real plan could
test nothing all night. The reverse also happened: a command that failed was never undone, though `ssh host iptables ...` fails just because it has worked.

## Options

| option | why not, or why |
|---|---|
| Take the auditors' word that a copy was down. | Reasoned. A pause of 1 s fails none of their calls, and they are the nodes that other faults take away. |
| Ask the adapter for `members`, which leaves out those that do not answer. | Reasoned. It is optional, waits for every member in turn, and cannot see a restart that a supervisor makes at once. |
| **The launcher asks the member for its `state`, before the command and from its start on.** | Built. Silence for 2 s or a new life is the effect. A node's work is done in order, so the fault's end waits for it with no further mechanism. |

The launcher looks at all members of a fault before it strikes the first. Otherwise the first two kills of three would silence the third member, which would then seem to have been dead already.

A failover and a power loss of the next leader, planned for one moment, once both hit the old leader. Each asked who leads, and the later one heard first. The first guess
was an election in between, and a retry was written for it and taken back.

A partition between two members, a slow disk and a user's own action show nothing to the launcher, and the report says that the command ran.
The price is that a `pause` on a user's cluster lasts at least 2 s.

## A failover behind one address

A failover counted once another endpoint led. A managed service keeps its writer endpoint, so a model tester's one `failover` was ordered six times, and the run was inconclusive. The launcher now also asks which server is behind the leader's address.

| sign of another server | why not, or why |
|---|---|
| a member's identity | It is the default. But on PostgreSQL it holds the time of the server's start, so a leader that restarted would count as a failover. |
| PostgreSQL's timeline | It is used there: it changes with every promotion, and with no restart. |
| a restart | It counts only if the plan has one endpoint. A service that starts another server on a mirror of the disk shows nothing else. This was weighed by reading, and not tried on such a service. |

Such a service also answers an order at once and acts later, so an order that it took is not repeated. Patroni behind a lone endpoint therefore gets no second order after [a refusal that exits 0](bugs/switchover-too-soon.md); an inconclusive run is better than a second failover.
The wait was 30 s, which is less than such services take. It is now longer by the pause that the plan allows.
