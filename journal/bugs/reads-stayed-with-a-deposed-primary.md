# Reads stayed with a deposed primary behind the writer's address

**Found by** a model tester of the journal. A PostgreSQL primary was cut off from its synchronous standby and stayed up, while its address led new connections to the promoted standby. An outage of 3 s was reported as 25 s.

**Cause.** Writes timed out and moved over. The kept connections for reads never failed, and the old server still said that it takes writes, so nothing opened a new one.

**Fix.** With a journal, [the watch for a member that strays](../balancing-endpoint.md#a-member-that-strays) had already mended it, since it opens a connection every 2 s. With the WAL, the same failover still stopped the load for over 10 s. Now each process opens a new connection to an address whose server's WAL has stood still for 2 s. Heartbeats keep a live member's WAL moving, so a fleet adds no connections while all is well.

**Cost.** One connection every 2 s from each process to a member that stands still.

**Test.** `MovedAddressTest`.
