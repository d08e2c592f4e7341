# A reader began at a snapshot's copy of the mark

**Found by** a model tester of the followers. A sound topic failed when its reader restarted after an incremental snapshot.

**Cause.** The search stopped at the newest copy of the run's mark, and took one from a snapshot for the start of an empty bank.

**Fix.** It goes back in every partition to before another run's mark, and takes a snapshot's copy only if there is no other. If compaction has left only a late copy, the first update of an unknown row stops the reader. A repeat of the mark no longer moves the start either.

**Test.** The three tests of the mark in `TopicReaderTest`.

**Cost.** A reader with no checkpoint reads more of the markers.
