# A loss blamed no copy, because the follower was taken for a side

- **Found by** `PromisesIT` in continuous integration, once, at a load average of 134. The same code had passed just before.
- **What happened.** All members of the reference store were restored from a backup, and its follower kept the lost transfers. The entry named the right commit and count, but blamed no copy. It said that the follower might have gone back and then taken the first lost transfer alone.
- **Cause.** If exactly one member keeps an unverified transfer, and its tail token has changed, either side may be at fault. A follower that Ledgerwatch feeds counts as a member, though it takes no writes. Usually the audit has verified past the backup before the restore, so the rule did not apply. On busy cores it had not.
- **Wrong guesses.** We first suspected the test, which shared one lane among three runs, and then the 1.5 s that a read of one slot may take. Seven plain runs on three cores all held. With `harness.audit_delay = "6s"`, the first run showed it.
- **Fix.** Only a member that can acknowledge a write can have taken a transfer alone. It costs nothing.
- **Test.** `FedFollowerSimulationTest` failed on all six seeds before. No simulation had had such a follower. Its first version passed without the fix, as the simulated follower kept its tail token through the restore.
