# Behind tunnels, a prefix that swapped two members was not refused

- **Found by** a model developer, from reading the check of the prefix.
- **What could happen.** A fault struck another member than the plan said, so a `wipe` destroyed the wrong files.
- **Cause.** A host was recognised by the endpoint's address. Behind a tunnel or a published port, no host has that address.
- **Fix.** For such an endpoint, `TunnelTrial` holds eight silent connections, and has the host list its member's callers before, during and after. If the member's own host does not see six come and go, and another member's host does, both twice, the prefix is refused. The trial needs nothing of the database's protocol.
- **What it does not show.** A proxy that calls the server only once its client has spoken hides the connections from every host. A wrong host whose own clients come and go fast enough can also pass for the right one. The prefix is then taken as before.
- **Test.** `ViaTest.behindTunnelsAPrefixThatSwapsTwoMembersIsRefused`, and the scene `a_host_behind_a_tunnel_tells_who_calls_its_member`.
- **Cost.** Three more calls of the prefix for each such member, before the load. A server may log the silent connections.
