# Unreadable disks and other losses barred no pass

**Found by** a model that read the verdict's code. No run had shown them.

**Cause.** A dead node's damaged facts got a line in a log. The list of held replies forgot all but 256 streams, of the default 400. A member's unfit setting, and Kafka records that could not be parsed, got a sentence.

**Fix.** Facts, replies or a log that cannot be read at the end are `records-lost`. The list holds 4,096 streams, and when full it takes every earlier reply as held. The other two are debts that nothing pays.

**Test.** `OneVerdictIT`, `VerdictsTest.aHeldReplyIsNotForgottenAmongMany` and `DropWatchTest.whatTheCountCannotSeeBarsThePassThoughItIsGoneByTheClose`.

**Cost.** Such runs are inconclusive. The launcher reads each node's facts and last segment once more before a pass.
