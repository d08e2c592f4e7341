# The adapter's own waits were reported as outages

**Found by** a model tester of failovers. A failover of 1.2 s was given as 5.2 s. A standby 100 ms away gave outages that no other client saw.

**Cause.** All writers waited for their 5 s timeout on the deposed primary. And eight commits shared a round trip, so none was acknowledged until each had waited for the standby.

**Fix.** Once a member on a later timeline takes writes, calls that have hung for 250 ms on an earlier one are given up, as unknown. The procedure starts no further transaction after 200 ms, and the rest go in the next round trip. A first version also sent refused transactions again, which a test of racing repeats caught.

**Test.** `SlowCommitsTest`.

**Cost.** A late answer of a deposed primary is not heard. Through a write endpoint nobody knows which member a call waits on, so it keeps its 5 s.
