# A wipe destroyed the wrong member's data

- **Found by** a model tester of the built-in faults.
- **What happened.** Each host had its own name at 127.0.1.1, as Debian writes it, and the endpoints were in another order than the hosts. A partition of the wrong member passed, and a wipe emptied the wrong member's folder.
- **Cause.** The host resolved the members' names by itself, and ignored an answer on the loopback. It knew no IPv6 address, and was asked only before the load.
- **Fix.** The launcher sends the addresses at which it reaches each endpoint, and those outweigh the host's own idea of a name. Every fault checks again, so the members of shards are covered too. Two members whose prefixes lead to one listening socket are refused.
- **Test.** In `HostStepsIT`, `a_prefix_that_leads_to_another_member_is_refused` failed before. `ViaTest` has the case of one server for two members.
- **Cost.** The launcher resolves each endpoint once for each fault.
