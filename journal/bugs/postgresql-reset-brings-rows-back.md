# After `pg_resetwal`, a later commit was called the first

Recorded in the project's own journal, with a cause that was only inferred. A model developer confirmed it, on a copy of a reset server with no
client: after 3,000 empty transactions, the receipts of two more transfers showed, and the total went from 2,000,000 to 1,999,995.

**Cause.** `pg_resetwal` takes the next transaction id from the last checkpoint. Commits made during that checkpoint reached the disk in part. They are hidden at
first, and show once their ids are given out again. So they come back torn. The search for a loss read only the slots, took a transfer with a receipt
for kept, and called the first commit after those proven. Any backup whose tables are of different moments does the same.

**Fix.** Once a loss is counted exactly, each member's balances are held against the last verified snapshot, less the lost transfers, plus the kept ones.
A weighted sum decides that, so it needs no capture. If it differs, nothing is proven, the figures are lower bounds, and the wrong accounts are listed.
Where the leader has the receipts' order, each wrong account is taken back leg by leg, which names the first transfer that must lack one.
It yields to an earlier bug, and to a skipped commit in the same accounts. Legs can add up to nothing, so `good_through` is 0.

Reading the slots before the first write would not do, as any session uses up ids. Adding up the balances would miss a transfer that lost both legs.

**Tests.** `FirstCommitSimulationTest.aRestoreThatKeepsReceiptsWithoutTheirLegsIsNotProvenToBeginLater`, and both tests of a reset in `PostgresGapIT`.
The first of those takes a plain checkpoint under load again. It uses up the ids itself, and takes the truth from the balances as well as the receipts.
