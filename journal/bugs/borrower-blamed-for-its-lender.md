# A sound borrower was blamed for its lender's fault

**Found by** the first whole simulated runs with a borrower: 46 of 300 bug schedules failed. In about two in five of those the bug was on the follower, and the test asked for more than a borrowed history can show.
The rest had a bug on the first member alone.

| what the report said | cause |
|---|---|
| "on primary and follower" | The follower's history is the primary's. The manual admitted that. |
| a second entry, `damaged-row` on the follower | Its right rows did not follow from the wrong history. |
| `misplaced-commit` on the follower, and nothing on the primary | It had a receipt that the primary had skipped, and that was put at a heartbeat. |
| `renumbered` on both sound replicas, proven first | The follower repeated the primary's numbers, and so made a tie of the vote. |

**Options.** Leaving the borrower out of a search where the members differ depends on which copy is read first. Reading it again through a sound member would tell whether it has the fault,
but only repeats a failure that is already named. So the judge decides, from the exhibits alone (`Lending`): once the first member is wrong and no other is wrong alike, what
was read through it is dropped, and the finding lists the borrower as not examined. A borrower has no vote on positions.

**Cost.** A second, real fault of the follower at a later version is not listed in that run.

**A wrong guess.** I first put every pair of different answers about a borrower's changes on the lender. Two auditors can also differ in what they have seen the borrower write.
Only rows that were missing from the first answer are now the lender's.

**The mode is not drawn with the others.** One more draw would have changed every seed's schedule, and lost the seeds that are kept because they once failed. A negative seed adds it.

**Test.** `BorrowerSimulationTest`.
