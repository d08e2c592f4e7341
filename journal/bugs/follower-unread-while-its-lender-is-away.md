# A follower went unread while the first member was away

**Found by** a model tester. Galera's first node was stopped, and an asynchronous replica held 500,000 too much. It was mended 20 s later, the node returned, and the run passed.
With a first member that never returned, a wrong follower was not reported at all. **Fixed.**

**Cause.** A follower with borrowed history had one lender for the whole run, and every read of it began by asking that member.

**Where members promise the same positions**, `Lenders` chooses one each second: the first that has all that any had a second before. That covers one that is down, paused or cut off.
Only the first member's "collected" counts as a gap, unless they share one history, because the tokens of two members cannot be compared.

**Where they do not**, as on Galera, the follower's windows and progress are in the first member's numbers.

| option | why not |
|---|---|
| take another member's numbers while they happen to be equal | It blames a sound follower once they drift. |
| bar the pass | Every rolling restart would be inconclusive. |
| number a borrower's commits by heartbeat, so that any member can lend | Pins, progress and every search take a borrower's positions for the first member's. |
| a further copy in the audit, read by any auditor | Windows, captures and the close all go by a fixed list of copies. |
| **a second reading that only files** | Chosen. |

`SpareReading` builds the same borrower on another member, with no marks. It holds its changes and snapshots against the tallies with which that member has passed.
A difference bars the pass at once, and the usual searches make the exhibits. It verifies nothing, so the two numberings never meet, and a new leader just starts it again.
It runs on the leader, one piece at a time, so on a bank of many millions its snapshots are further apart than the members'. That was not measured.

On three Galera nodes and a replica at 400 transfers a second, with the first node stopped: a mended balance and a skipped commit were each reported before the node was back,
and two sound runs passed, atomic and not. The report no longer says that the follower went unread, which it used to say of every run.

**Tests.** `BorrowerSimulationTest`, `GaleraFollowerIT`, `LendersTest`.
