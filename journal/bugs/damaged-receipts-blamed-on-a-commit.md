# With no row history, damaged receipts were blamed on a commit

**Found by** a model that had worked on the slots, in 2 of 20 simulated runs. Once the schedule required that no commit is named, 25 of 30 runs with no history failed.
A store behind the remote protocol showed it too: one member's receipts were changed in place, and the entry was an `invented-commit` at a sound transfer.

**Cause.** A row that is damaged in place reads wrong from its last write on. Changes are worked out from such reads, so the first window that had not passed seemed to have a bad commit. The check of the slots stops once another has failed.

**Fix.** If a commit is blamed on one copy alone, `ChangedReceipts` reads the slots again at the last heartbeat that this copy had passed. No later commit can change those. If they now differ from a member's, twice, and the balances there do not, that is a `damaged-row`, and the commits that seemed bad on that copy are its effects.
The balances rule out a copy that misreads its past, or has gone back.

**What no observer could know.** If only receipts that were written since that heartbeat are damaged, every answer is the same as if their commits had written them so. The entry then names such a commit, and does not call it proven first.

**Tests.** `DamagedSlotsSimulationTest`.

**Cost.** In a run that has failed, two reads of the slots and balances on each member.
