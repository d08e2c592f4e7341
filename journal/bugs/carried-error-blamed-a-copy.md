# A copy that was only given a wrong balance was blamed

- **Found by** a sweep of 570 simulated runs with one planted bug each, on a store with no history whose copies have positions of their own. One run showed it.
- **What happened.** The primary skipped several commits. One of them had read a balance that an earlier skip had left wrong, and so carried that error to the other copies. The entry blamed the primary and the follower.
- **Cause.** The follower's wrong row had another position than the replicas', so it was an event of its own. It joined the entry as a second sight of the replicas' event, which blames nobody. But whether it blames its copy was decided by any event of that transfer, and the primary's skip was one.
- **Fix.** Only the event of which it is a second sight decides that.
- **Test.** `RelationTest.aTransferThatOneCopySkippedAndThatCarriedItsErrorBlamesNoOtherCopy` failed before.

The sweep was looking for the second entry that the known issues list for such a store, and did not meet it. In one other run, a follower reordered eight commits, and the entry named a commit by the follower's own number, without calling it proven. The simulation's judge did not accept that number. The seed was not kept.

A rejection of the same shape came back with seed 40018 of `ReorderingFollowerSimulationTest`, and there the product was right.

- **Evidence.** The follower reordered six commits, and the primary went away. On replica-1, those commits have the positions 750, 767, 770, 775, 808 and 855. The entry blamed the follower alone, named 770 as replica-1's own number, and did not call it proven first. So it named the third bad commit, and said that earlier ones may be out of order too.
- **Cause.** On a store with no history, the judge accepted any bad commit that is not called proven, but only by the first member's number. By another copy's number, it accepted only the first bad commit. It now accepts any bad commit by the number of the copy that the entry names, if that is not called proven.
- **Seeds.** The judge accepted all of 80 seeds with up to 8 strikes, 140 with up to 50, and 21 with the primary away for 8 s. None of them gave a copy's own number. In 40 more, the primary or all members were away for 8 s or 60 s. The judge rejected this seed, and two in which the bug never struck and all members stayed away for 60 s. We did not look into those two.
- **Not reproduced.** The rejected number was replica-1's, not the follower's. That the first run had the same cause is likely, but not shown.
