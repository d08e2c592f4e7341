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
