# What the binlog's library cannot decode

An empty `COMPRESSED` column on the accounts gave a torn commit. The library failed on the event that describes the table. That came before any event
had shown that the commit was the run's, so the failure was ignored, and the receipt was given without its legs.

A failure now counts wherever it stands in its commit, and also if it hides a commit's start or end. Such a commit is taken from another node, or is a doubt.

| option | why not |
|---|---|
| Every failure is a doubt | Another tenant's odd column would make a sound run inconclusive. So `TableMaps` reads a table's name itself, and always knows whose it is. |
| Release 0.43.0 of the library, which knows these columns and unsigned GTID domains | The build could not get it; 0.42.1 was the newest that it could. When it can, `TableMaps.uncompressed` and the two lines on domains can go. |

In a row, a compressed column is laid out as a plain one, so the library is given the plain type. The run's own text is too short to be packed, and has only one more byte.

A stall of 5 s inside an event was a failure of the same kind: the library took the timeout for a bad event, and read its buffer again. The socket now closes itself.

Tests: `CommitReaderTest`, `GatheringSocketTest`, `GaleraNeighboursIT.norDoesAColumnOfAnotherType`.
