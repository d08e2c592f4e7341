# A lost host's reads counted, and its suspicions did not

It was a known issue, from a model that had worked on the readers.

**Cause.** A reader's beats had its reads counted, and kept other nodes from reading. What looked wrong in those reads went by a slower way.

**Fix.** Open suspicions go with the beats, so no read counts before they are on a second node. What a host read after its last word is like an answer that never arrived. The report names the nodes for which nobody spoke at the close. Waiting for them was rejected, as a third of the harness may be down.

**Test.** `ReadersTest.anotherNodeKnowsOfASuspicionBeforeItCountsThatRead`, `ClosingTest`.

**Cost.** None while nothing is suspected.
