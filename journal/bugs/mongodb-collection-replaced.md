# Rows that a MongoDB `$out` or rename brought were never checked

**Found by** a model tester of the adapters. A follower was refreshed with `$out`, held a balance above the bank's total for 3 s, and the run passed.

**Cause.** The change stream has one event for a rename onto the collection. The feed listed it as the deletion of all old rows, and none of the new ones.

**Fix.** A drop or a rename is listed as the difference between the rows just before it and at it.

**Test.** `ImagesTest`.

## It could then be a `split-brain`

On busy cores the secondaries applied the rename 2 to 4 s late. Until then the primary had transfers that they lacked, and lacked some that they had.
A member is now not taken to have left if its own history has the last transfer that it lacks, at the version that the store gave it. `BranchSearchTest` shows that.

**Still open.** The loss is then filed while those members are behind, and they are not asked again, so the entry says that they keep the commits.
