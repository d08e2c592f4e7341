# The rows of a snapshot in a topic were not judged

It was a known issue, from a model that had worked on the Kafka reader.

**Cause.** They belong to no commit, so the reader dropped them. A consumer applies them all the same.

**Fix.** Each is held against its row, once the records before it in its partition are applied. A snapshot can be ahead of the stream, so a value that differs waits for a commit to write it, and the run cannot pass while one waits.

**Test.** `TopicReaderTest`, `ReaderNodeTest`, `DropWatchTest`.

**Cost.** A wrong one is reported only at the close, after `max_pause`, and as inconclusive.
