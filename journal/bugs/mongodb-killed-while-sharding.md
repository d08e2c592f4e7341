# A run that was killed while it sharded its collection blocked all later ones

**Found by** a model tester of shards. Every later run was refused with "someone else made the MongoDB collection", and `clean` left it.

**Cause.** Only an empty collection is spread over the shards at once, so it was made before the row that marks it as ours. An empty collection of ours looked like one of the user's.

**Fix.** The collection is made with a validator that is switched off and names Ledgerwatch. That is the one text which `create` stores in the same step.
A claim takes an empty collection that has it, and `clean` drops one. Replica sets do the same, as a failover can keep a new collection and undo its first row.
Taking any empty collection with our shard key would have been shorter, but a user's can have that key too.

**Test.** `MongoPrefixIT`, which also keeps the user's empty collection, and a foreign row in ours.

**Cost.** One more command in a claim. An empty collection that 0.4.0 left has no such text, and must be dropped by hand.
