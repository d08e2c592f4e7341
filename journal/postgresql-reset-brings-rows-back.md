# After `pg_resetwal`, a later commit is called the first

Open. Recorded in the project's own journal, with a cause that was only inferred. A model developer confirmed it, on a copy of a reset server with no
client: after 3,000 empty transactions, the receipts of two more transfers showed, and the total went from 2,000,000 to 1,999,995.

`pg_resetwal` takes the next transaction id from the last checkpoint. Commits made during that checkpoint reached the disk in part. They are hidden at
first, and show once their ids are given out again. So they come back torn. The search for a loss reads only the slots, takes a transfer with a receipt
for kept, and calls the first commit after those proven.

Reading the slots before the first write would not do, as any session uses up ids. Adding up the survivor's balances would show a single lost leg, but not
a transfer that lost both. A whole fix holds those balances against what the kept transfers should have left. It was not built.

Test, expected to fail: `PostgresGapIT.aResetWalThatLeavesReceiptsWithoutTheirLegsIsPlacedAtTheFirstOfThose`.
