# Lists on both sides of a failover were a wrong read

Found by a model tester of the record. One partition was listed before a failover, and the other after a transfer had taken the same position.

**Cause.** The question relied on the last change of each partition, and an empty answer has none.

**Fix.** It asks for the tokens. With none, a step that had a silence or an error can no longer prove a wrong read.

**Test.** `ReadersTest.listsOnBothSidesOfAFailoverAreNoWrongRead`.
