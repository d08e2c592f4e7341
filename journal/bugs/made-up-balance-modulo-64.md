# A made-up balance on an unordered follower passed

**Found by** a model that read the journal, and shown by a model tester of the followers with a trigger that added 64.

**Cause.** An account's past was kept only as its lowest and highest balance and the remainders modulo 64.

**Fix.** Each balance is kept, as a bit in a word for 64 neighbours. The summary decides only for an account whose past this auditor has not all read, or that no longer fits its share of the heap. That part is open.

**Test.** `PastBalancesTest.aBalanceBetweenRealOnesIsDeniedWhateverItsDistance`. `soItIsByTheNextAuditor` shows what is open.

**Cost.** Up to an eighth of the heap of the auditor that follows such a follower, and one more hash lookup for each balance.
