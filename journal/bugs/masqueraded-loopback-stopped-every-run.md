# No run started on a machine that masquerades its loopback

- **Found by** a model tester of the fix for [a stranger on a free port](stranger-on-a-free-port.md), which had brought it in.
- **What happened.** With a rule such as `iptables -t nat -A POSTROUTING -j MASQUERADE`, no node could call another, and the run ended inconclusive.
- **Cause.** On one machine, the proofs covered both addresses of a connection, and the rule changes the caller's. Fleets were not affected, since their proofs cover no address.
- **Fix.** The proofs cover only the listener's address. That alone would let the stranger back in, who keeps a caller's connection and passes it on when the node is back on the same port. So a node's greeting now has a random number for its life, and a caller goes on only with a life that it knew before it dialled. Such a node has held the port all along. At a new life the caller hangs up and dials again at once.
- **Options that we dropped.** The proofs already cover the node's name, which does not stop a relay to the right node. Covering the caller's port alone fails where the rule draws ports at random, and a relay can bind the same port on another address. Comparing the listener's age with the time since the dial would fail calls by chance on busy cores. Encrypting every frame would make a relay harmless, but would have every run pay for it.
- **Test.** `StrangerTest.onOneMachineTheCallersAddressMayBeMasqueraded` fails if the proofs cover both addresses. `aConnectionThatWasTakenWhileTheNodeWasDownIsNotUsedOnceItIsBack` stages the relay on the node's own port, and fails without the check of the life.
- **Cost.** On one machine, one more connection for each caller and each start of a node.
