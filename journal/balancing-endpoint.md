# An endpoint that balances over several servers

One endpoint before two standbys, one of them behind, gave a `wrong-read`. The copy's life was asked on one connection, and its rows were read on another.

- At the start, each of the store's endpoints is asked four times at once who it is. Two answers are refused: blame needs one server for each copy.
- A balancer can also appear later, or stand before a follower. So each SQL connection is asked who it is. After a change of server the older connections are dropped, and the life changes.
  A server that comes back after another shows a balancer, and the copy then says `mayGoBack`. A Galera member then serves no history, as each node's binlog has offsets of its own.

| option | why not |
|---|---|
| Only refuse at the start | Four questions miss a balancer that picks one of two at random once in eight times. |
| Stay with the first server | A proxy that follows a failover is legal, and the old server may still answer. |
| Count changes of server into the life | Other processes compare that token, and have counts of their own. |

etcd and MongoDB manage their own connections. There [every answer's server is noted](bugs/balancer-unnoticed.md).

Tests: `ConnectionsTest`, `MembersTest`.

## A follower behind a balancer

HAProxy over two standbys, one of them 2 s late, was listed as an atomic follower. A plain client's reads kept going back, and the run passed. There were two causes. Each process kept its connections, and so read one server. And where it met a second server, `mayGoBack` excused the read.

| option | verdict |
|---|---|
| Refuse it, as for a member | A balancer is what the user's clients read, and one that never goes back is sound. |
| Judge every read once a server has come back | A proxy with an active and a spare server shows that after two failovers, so a sound set-up would fail. |
| Take the kept connections in turn | A connection that is left on the old server after a failover would go back, where no new client does. |
| Open new connections, and count the changes of server among the last 16 | Chosen. Three changes give the endpoint one life, and the readers' usual rule does the rest. |

A process opens a connection every 100 ms until 16 in a row have reached one server, and then one every 2 s. The case above now fails within a second of load. A balancer that sends all of one host's connections to one server is not seen, and that host's clients do not see it either.
etcd and MongoDB are read at a position, so a lower newest position makes none of their reads wrong.

Tests: `ConnectionsTest`, `BalancedFollowerTest`.

## A member that strays

A reader holds a copy to its past if the copy's `life` is the same before and after the read. With a journal, that token came on one connection and the rows on another. So a proxy that led one connection to the old writer, and the next to the new one, gave a false `wrong-read`. [The first mend](history-from-rows.md#a-writers-endpoint-that-strays) refused readers at the endpoint that the plan's shape showed to be the writer's. That left every other plan open to the alarm.

| option | verdict |
|---|---|
| Refuse a reader at any endpoint that has once led to a writer | A listed server, or a reader's name, rightly goes from writer to reader. |
| Never go back to a server that was left | If the stray comes last, the true writer is never read again. |
| Say `mayGoBack` for good once a server has come back, as with the WAL | One stray would excuse the writer's stale reads for the rest of the run. |
| Say it for some seconds after any change of server | PostgreSQL's identity changes at each restart, which is just when a wrong read is likely. |
| Give each read its server's token, up to the readers | It is exact, but changes the adapters' interface and nine places that compare tokens. Not built. |
| Change the tokens, and say `mayGoBack`, for 30 turns after a server has come back | Chosen. A move one way already changes the token, so only a return needs this. |

A turn is a new connection, opened at most every 100 ms. Turns are counted and not timed, so that a process which stands still between a read and its next question still hears of the stray. The new connections also free a process that is left on the old server. They cost each process one connection to each copy every 2 s.

PostgreSQL's rows come from a second pool. A snapshot is given only if its server is the one that the tokens' pool reached last, which takes no further query.

A real PostgreSQL 15 had a switchover behind a proxy, beside a replica that was listed by itself. The old writer came back as a standby 1 s behind, and for 15 s the proxy led three in ten new connections there. Before the mend all three runs failed, and after it all five passed, with the kinds `postgresql` and `sql`.

Tests: `ConnectionsTest`, `JournalOnServers`, `TriggerJournalTest`.
