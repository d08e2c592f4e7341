# Each stream that ends leaves a closure

**Found by** a model developer. **Still open.**

**How it shows.** The log keeps a closure for each stream of the run, and the store keeps its slots. So memory grows with the number of restarts of workers.

**Tried.** Each holder forgot all but the last eight closures that were retired and had no open reply or dispute. Of 20 streams, the log still listed all 20.

By reading, forgetting cannot be local: only the closure says that a stream is retired, so a peer that still has the stream brings it back. The log's counts, and the count of a loss after a restore to an old backup, are also sums over every closure. A fix needs the group to agree on one total for many streams, or a restarted worker to go on in its old stream. Either changes the log's format.

**Test.** `RetiredStreamsTest`, expected to fail.
