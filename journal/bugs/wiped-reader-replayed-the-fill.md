# A wiped Kafka reader left a sound run inconclusive

Found by a model tester of the connectors. The reader replayed the run, and served positions from before the fill.

**Cause.** Readers required a few accounts at any position. Once the copy had collected that stretch, nothing could settle the suspicion.

**Fix.** Below the copy's verified position, only what its own history has listed is required, and a commit with no receipt is no suspicion.

**Test.** `ReadersTest.norIsACopyThatReplaysTheRunFromBeforeTheFill`.
