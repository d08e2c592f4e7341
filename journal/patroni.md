# A throwaway cluster under Patroni

The plain throwaway cluster holds its own elections, so it shows nothing of a real manager's leases, rewinds and handling of slots. This one runs real Patroni. The launcher does only what Patroni
leaves to people: the first `initdb`, a switchover, and `reinit` for a standby that stands still.

## Patroni's server is nobody's child

Patroni starts the server through a process that exits at once, in a new session, with every descriptor closed. The launcher finds a member's processes by descent, and its reaper finds orphans by an
inherited descriptor. Both would miss the server.

| option | |
|---|---|
| A process namespace for each member | Needs root or user namespaces. Not built. |
| Read `postmaster.pid` | Store-specific code in the launcher, and a wipe removes the file. Not built. |
| A wrapper with a parent-death signal | The parent is meant to die. A paused backend would also outlive its killed server. Not built. |
| A subreaper above Patroni (chosen) | `keeper.py`, since Python is there anyway. Its own parent-death signal is CONT, so it ends the rest even if all were paused. |

The keeper also lends its descriptors, as `/proc/PID/fd/N`, so the servers reach a run's folder under `/root`, and etcd's key is in no member's folder.

## Synchronous mode lost commits in the third seed

The first guess was a false alarm. It was Patroni 3.0.2: a leader woke from a 26 s pause, read "I lead" from its cache of etcd, and put the leader's key with no condition. Its successor was demoted and rewound.
The report counted 145 acknowledged transfers from `0/030DD370`. `pg_waldump` showed 149 committed on the abandoned timeline, from that same commit.

Patroni mended this in 3.0.3, but Debian 12 ships 3.0.2. Leaving the pause out of campaigns would hide the bug on users' clusters. So a throwaway cluster gives such a Patroni etcd's v2 API, where the write has a condition,
and `etcd_api = "v3"` brings the bug back.

## Smaller things that went wrong

- With a host name in etcd's certificate, Patroni failed for lack of `idna`, which Debian's package does not require. The certificate has only the address.
- Patroni rests 5 s if etcd is not up yet. When all three started together, one clone also began during the first promotion and took 7 s, against 0.3 s. Now the first member waits for etcd, and the others for the first.
- The server has its synchronous standby 2 s before etcd does, and in that time Patroni would promote nobody. So "well" asks Patroni too.
- `cluster_name` is the same on all members, so the launcher took them for one server. They are told apart by port and start time, as a user's are.
- On a starved machine, isolating one member cut all three from etcd. A relay holds a new connection until it knows the caller, and a look at every process outlasted Patroni's 1 s timeout, try after try.
  It now looks first at the processes that have called before. That cause was inferred from the logs; no test reproduces it.

## Seeds

`campaign examples/postgresql-patroni.toml --set load.rate=100` ran on PostgreSQL 15.18 and Patroni 3.0.2, four to seven runs at once on six busy cores. All 51 seeds with synchronous mode passed, each with one or two elections.
Without it, ten of ten campaigns failed within four seeds, and counted 104 to 1,539 lost transfers.

With synchronous mode on, 23 seeds passed before that change to the relays, and 28 others after it. `examples/postgresql-patroni-paused-leader.toml` was run once, and lost 146 transfers at its second pause.

With it off, two of ten first failures gave bounds and no commit. Both bounds hold the fork that the timeline's history file has. In one, the only member with those commits was killed just after its promotion, and was still down at the close.
The other was an isolated leader on overloaded cores, and was not traced.
