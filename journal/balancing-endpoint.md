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
