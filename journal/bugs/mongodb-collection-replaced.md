# Rows that a MongoDB `$out` or rename brought were never checked

**Found by** a model tester of the adapters. A follower was refreshed with `$out`, held a balance above the bank's total for 3 s, and the run passed.

**Cause.** The change stream has one event for a rename onto the collection. The feed listed it as the deletion of all old rows, and none of the new ones.

**Fix.** A drop or a rename is listed as the difference between the rows just before it and at it.

**Test.** `ImagesTest`.
