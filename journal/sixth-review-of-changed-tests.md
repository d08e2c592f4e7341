# A sixth review of changed tests

A model that wrote none of them read the tests that were restated in f0f6b65d, 92f4a788, 2c451530 and 9f33ae31, after [the fifth review](fifth-review-of-changed-tests.md). It ran single classes and the tests' own seeds. Nobody else has reviewed the tests that it added.

| test | is the new form as strict, and right? | the README's row |
|---|---|---|
| `DoubtAuditTest` | **Looser.** The old test lost the history, and the new one is given it. What the new one asserts is right, and it now also requires that a balance in that history clears the doubt. | **Narrowed.** A change of lead auditor alone no longer loses the history, and followers are sampled. The old test still fails, so it is back as a known issue, with a narrower row. |
| `ReadingTest` | **Looser.** The old test asked the verdict about any time that was withdrawn after the load. The new one asks only about a counter, which it sets itself. The new case of `ReadersTest` does meet a wrong read in a backlog. | **Narrowed, and now ended.** See below. |
| `RowRuleTest` | Looser and right: the lower bound went from 10 to 0, since a restore within the gap cannot be ruled out. The version at which the row was last seen right had no test, and is now required in the remark. | **Ended,** by claiming less. `RestoredFollowerSimulationTest` lost its mark and is otherwise unchanged. Every stored row that is wrong after a gap pays for this, also on a member that never restarted. |
| `TrickleTest` | As strict. The assertion is the same, and the row was about shards, which the test now says. | **Not shown to be ended.** The test shows one cause. In the one run afterwards, one of eight outages was still 0.8 s longer than the client's, and one was 1.1 s shorter. See [that bug](bugs/shard-outages-too-long.md). |
| `SoundCopiesSimulationTest`, `MemberRollbackSchedule` | **Looser than needed.** Any entry that said "either side" was accepted, whatever its kind, commit and bounds. There may now be only one, it must be an unproven `lost-history`, and if it is alone its bounds must hold the member's loss. | **Narrowed.** See below. |

## A backlog whose rows were refused

A backlog counted as read back once its last part had ended, even if the copy had refused every read of its rows. In a new case of `ReadersTest`, the copy refuses reads for the second in which it shows 200,000 transfers. The readers checked under 18,000 rows in the whole test, and owed nothing.
A part whose rows were not given now counts as skipped. Under load its time is made up, and after the load the run cannot pass. Reading that part again would let more sound runs conclude, and was not built.

Ordinary steps whose reads fail after the load has ended are still only reported as unread time. The old test covered those too, though the row did not.

## Either side

Three of the five seeds give an entry that says "either side". Its sentence names the member that went back, and is a right answer. But its list of copies has only the three sound ones, and it begins "On primary, replica-1 and follower". So a program that reads the list, or a reader of the first sentence, is still sent to the wrong copies.

- In two seeds it is the only entry, so no list of copies has the member at fault.
- In the third, another entry has proven that member's first missing commit. The entry on the sound copies stands beside it, with bounds that do not hold the loss.

The other half of the row, a member that goes back during a failover, takes the same path in the code and still has no test. One of 40 runs with no tokens [fails the oracle](commits-lost-across-a-break.md), and is not among the test's seeds; this review did not run it.
