# A balancer before etcd or MongoDB could go unnoticed

- **Found by** a model that read [this journal](../balancing-endpoint.md).
- **Cause.** The answering server was noted only with some questions. A second server that happened to answer only the others was never seen, so a copy that went back between them seemed to have done so in one life.
- **Fix.** etcd names the member in every reply. MongoDB does only in a `hello`, and its driver hides the one with which a connection opens. So a listener keeps each connection's server, and an answer on an unknown connection is followed by a `hello`, for which the pool hands out the same connection.
- **Not chosen.** Taking the newest version from a `hello`, as on shards, would have covered only that question.
- **Tests.** `BalancedEndpointTest`, `TwoServersIT`.
- **Cost.** One more command for each connection, and a copy of each reply's bytes.
