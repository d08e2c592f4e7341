# A connection stayed deaf after its caller had caught up

**Found by** `SocketNetworkTest.repliesThatACallerDoesNotTakeAreBounded`, which failed once in CI. Repeated on four busy cores, it failed 55 times in 832.

**Cause.** A node stops reading from a caller that does not take its replies. When another thread than the channel's stops it, Netty sets the flag at once and queues the rest.
The channel's thread could start reading again before that task ran, and the task then stopped it for good.

**Fix.** Only the channel's thread switches reading. None of 4,038 repeats failed. The test now runs 40 times.
