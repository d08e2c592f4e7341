# A tombstone deleted a live account, and the run passed

**Found by** a model tester of the followers. A model that read the code added that no key and no `before` was ever judged.

**Cause.** The reader took every record with no value for the tombstone after a deletion, and read only `after`. It also ignored junk in a partition to which the run had written nothing.

**Fix.** A tombstone is passed over only directly after its deletion. Any other is a write, and keeps its place behind the rows before it: given at once, it could delete an account that was not made yet. A record writes the row of its key. A key that disagrees or cannot be read, and a `before` that the row did not hold, bar a pass. The reader saves that doubt. A wrong `before` is not given as a write, because every real loss leaves one too, and would get a second entry.

**Test.** `TopicReaderTest`'s tests of tombstones, keys and junk, and `ReaderNodeTest.aWriteThatReplacesAValueWhichTheRowDidNotHaveBarsAPassEvenAfterARestart`.

**Cost.** Each key is parsed. Not timed.
