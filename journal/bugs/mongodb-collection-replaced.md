# Rows that a MongoDB `$out` or rename brought were never checked

**Found by** a model tester of the adapters. A follower was refreshed with `$out`, held a balance above the bank's total for 3 s, and the run passed.

**Cause.** The change stream has one event for a rename onto the collection. The feed listed it as the deletion of all old rows, and none of the new ones.

**Fix.** A drop or a rename is listed as the difference between the rows just before it and at it.

**Test.** `ImagesTest`.

## It could then be a `split-brain`

On busy cores the secondaries applied the rename 2 to 4 s late. Until then the primary had transfers that they lacked, and lacked some that they had.
A member is now not taken to have left if its own history has the last transfer that it lacks, at the version that the store gave it. `BranchSearchTest` shows that.

The loss was then filed while those members were behind, and the entry said that they keep the commits. A holder that shows no new heartbeat counted as examined, as a deposed leader must.
It is now waited for if the others also had the lost transfer at its position, since a later commit of the same history has then undone it. A counted minority no longer ends the run before that look.
The first try asked at the transfer's own version, and still failed 6 of 16 seeds of `SwappedTableSimulationTest`.
