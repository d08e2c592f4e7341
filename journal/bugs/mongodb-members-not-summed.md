# No MongoDB secondary or follower was asked for its sum

A model tester of the connectors read the servers' own counters: only the primary ever summed the bank, though the manual says that each copy does.

**Cause.** The adapter offered one total, of no named copy. A follower keeps only its first copy's totals, so it had none. A run owes what the adapter offers, so nothing was missed.

**Fix.** Each member of a replica set also offers a total, in a snapshot session on a direct connection. A shard's members offer none, as they would count rows that their shard does not own.

**Test.** `MongoAdapterTest.eachMemberOfASetAndAnAtomicFollowerOweASum`.

**Cost.** The leader has one more client for each member, and each member sums the bank at the primary's pace.
