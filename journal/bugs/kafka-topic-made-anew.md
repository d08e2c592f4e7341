# A reader with an empty disk took a new topic for a loss

It was a known issue, from a model that had worked on the Kafka reader.

**Cause.** Only its saved notes told a reader that records which it had read were gone.

**Fix.** If a topic lacks a table's very first rows, from offset 0 on, and an earlier reader may have read them, the reader stops and says why.

**Test.** `TopicReaderTest.aReaderWithAnEmptyDiskTellsThatATopicWasMadeAnew`.

**Cost.** A real loss of those first rows is inconclusive if the reader loses its disk too.
