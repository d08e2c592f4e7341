# Holding a fault until the store reacts

## The problem

A drawn fault lasted 1 to 10 s, and Patroni's lease is 20 to 30 s. A campaign on it drew 186 faults and caused no election, so a cluster
that loses money on failover was never red. Moves had fixed times, so on a slow machine they also ran into each other.

## When a move begins and ends

| option | why not, or why |
|---|---|
| Longer fixed faults. | Reasoned. They cost 40 s on a store that elects in 2, and still guess at recovery: Galera took up to 15 s to get well after one kill. Kept as `campaign.lasts`. |
| The campaign drives a running run from outside. | Reasoned. A seed would no longer be a plan that `run` repeats and `shrink` cuts. |
| Stop the schedule's clock while a move waits. | Reasoned. It would delay the plan's own faults too. |
| **`until` ends a fault, and `after` says from when its `at` counts.** | The list is an ordinary plan. Victims follow from `at`, which no wait changes, so `shrink` drops faults without moving the others. It takes only the point of the cut from the report's real times. |

A hold ends when a transfer that was *sent* after the successor was seen has been acknowledged. A count of commits would not do, as it also grows when old doubts are settled.
Holds took 1 to 4 s on the reference store, 2 to 7 s on etcd and 7 to 10 s on MongoDB.

The auditors know nothing of faults, and close at the plan's duration. The first launcher tells them, among its deeds, that it needs load, and later that it no longer does.
It also shows every 3 s that it lives, so a fleet that loses it closes after 30 s.

## What is drawn

By weight alone, the leader is isolated in 3 of 38 draws, so ten seeds of two moves would miss it one time in five. Seeds take the eight moves against the leader in turn instead.

## What failed

- **Two sound runs on the reference store were inconclusive: "no other commit node took over".** Both had a failover soon after a kill. The first guess was that a kill of all
  members waited behind the failover on one node, and kept the others down. That could happen, and such a fault now waits as a whole, but only one of the two seeds had it.
  The cause that fits both, found by reading and not reproduced in a whole run: a restarted commit node needs *both* peers before it may vote, and the failover had paused one. The leader is now paused only while the others can vote.
- **"The leader dies while it is ahead" came too late.** Its second fault asked who leads, and a slowed leader is slow to say: on MongoDB and Galera the kill came after the delay had ended.
  With its standbys paused, etcd's leader had stepped down. The second fault now takes the leader that the first one found.
- **Elections were counted twice.** An isolated leader of the reference store claims to lead for a moment after it has a successor, and the first answer won. Two claims now count as none.
