# Commits behind a pooler lengthened an outage

**Found by** the model that mended [the same for direct connections](postgresql-outages-of-our-own.md), by reading. Every writer waited 5 s on the deposed primary, though the pooler had turned to the new one.

**Cause.** Calls through a pooler were never given up, since nothing says where they went.

**Fix.** Calls that were sent before the promotion are given up, as direct ones are. Later ones may still be led to the old primary. So while all writers hang, the latest call is given up unless the new primary is at work on it. To give up all of them each time would fill the old primary with backends.

**Test.** `SlowCommitsTest.soIsOneThatAWriteEndpointLeadsThere`.

**Cost.** A few more unknown outcomes around a failover.
