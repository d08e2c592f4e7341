# An adapter for a sharded store no longer compiled

**Found by** a model tester of the upgrade, who compared the interfaces of two releases.

**Cause.** The fix for old chunk maps gave `Ownership` a method with no default.

**Fix.** By default it does nothing, which is right for a store that does not forget its moves.

**Test.** `ShardedStoreTest` has an `Ownership` without it, and did not compile before.
