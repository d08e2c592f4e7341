# Four false passes that no observer can end

Each was a known issue with a test that was expected to fail. For each I looked for an answer of the store that would differ between a sound run and the faulty one.

| case | what might have told | why it does not | the report |
|---|---|---|---|
| Galera: a write with `wsrep_on = OFF` and `sql_log_bin = 0` is undone | the node's counts of changed rows; system-versioned tables | The counts include transactions that were rolled back. Versioned tables would no longer be the kind that users run. | a sentence for every member whose history is a log beside its rows |
| a subscriber with no history leaves an update out by a trigger | its count of updates, against two for each receipt | A trigger that returns the old row keeps the count right. Accounts cannot be kept as receipts are, or no transfers would conflict. | names each trigger and rule that is enabled for replication, asked twice a second |
| a borrower skips a commit whose reply was lost | settling by a read | Only an acknowledged write of the slot shows that the commit will stay, and any write replaces the receipt. | the number of fenced transfers, as an upper bound |
| a made-up receipt is exactly as the seed draws it | nothing | An earlier run with that seed writes the same bytes. | a sentence |

The fourth used to be wider: any well-formed receipt of an unknown stream passed on an unordered follower, and then excused every later value in that stream's slots, even junk.
One that this seed does not draw now bars the pass, and junk is a finding. It is no finding itself, since a queue may hold the receipts of a run with another seed.

A run's name in each receipt would not close the fourth. A receipt's epoch already names its run, and one in this run's streams is held against the log. What is left claims to be another run's, whose log is gone. A queue that delivers such a receipt late and a follower that invents it leave the same row, and neither moves money.
A run that passed has seen all its receipts arrive, so a sound run suffers only after one that was cut short, or from a replay that reaches back into an earlier run.

Barring the pass for the other three would have ended every Galera run, every run with a replica trigger, and every run with a failover.

**Tests.** `GaleraNeighboursIT`, `MissedUpdatesTest`, `DropWatchTest`, `BorrowerSimulationTest`, `InventionsTest`.
