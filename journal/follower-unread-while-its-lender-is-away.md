# A follower went unread while the first member was away

**Found by** a model tester. Galera's first node was stopped, and an asynchronous replica held 500,000 too much. It was mended 20 s later, the node returned, and the run passed.
With a first member that never returned, a wrong follower was not reported at all.

**Cause.** A follower with borrowed history had one lender for the whole run, and every read of it began by asking that member.

**Fix.** Where members promise the same positions, `Lenders` chooses one each second: the first that has all that any had a second before. That covers one that is down, paused or cut off.
Only the first member's "collected" counts as a gap, unless they share one history, because the tokens of two members cannot be compared.

**Left.** Galera, where it was found, promises no common positions, and the follower's windows and progress are in the first member's. Taking another's because they happen to be equal would blame a sound follower once they drift.
Barring a pass would make every rolling restart inconclusive. A store with no row history also keeps one lender. The report says that the follower is not read then.

**Test.** `LendersTest`; `soDoesOneWithPositionsOfItsOwn` is expected to fail.
