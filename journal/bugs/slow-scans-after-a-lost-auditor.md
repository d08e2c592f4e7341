# After an auditor was lost, damage behind slow scans was reported late or never

**Found by** the simulation. The README listed it as a late report, and new schedules showed that it was worse.

**How it showed.** Each copy takes 20 s to read, an auditor is killed, and one row is damaged at a random time. In eight seeds each:

| who is lost | named before the fix | named after it |
|---|---|---|
| a reader | 3 to 48 s, and three were late | 2 to 19 s |
| the lead auditor | 3 to 91 s in six seeds; **two runs ended inconclusive with no finding** | 2 to 22 s |

With the damage just behind the scan, and that scan's reader killed, the run had not ended after three more minutes.

**Causes, and their fixes.**

| cause | fix |
|---|---|
| Slices were judged only while auditors still had the rows of the last snapshot. | `SliceCheck` uses the tallies of that snapshot's calls, which the leader has. The slices stay the same when the readers change, so they match. If the last snapshot was whole, another copy's equal one serves, or the slices of each of its calls are judged together. |
| A new leader knew the last snapshot only as whole pieces, though the auditors held it in slices. It had it read again, for the check and then for each try of the search. | `Auditors.asHeld` finds the pieces that are really held. |
| A new leader's first reading was quick, as most of its slices were read already. The next was then read whole. | Slicing ends only after two quick readings in a row. |
| The search for one wrong slice read again all that was lost of the last snapshot. | It takes only the calls that have the slice's keys. |
| Each question of a search read the failed snapshot's lost pieces again, and kept nothing. It timed out after 20 s, and the next try queued behind it. | The search first has those pieces read once and kept. |

**What failed.** With only the first fix, the checks failed in time, but a new leader took 51 to 144 s to name the row in half of the seeds, and one close of eight never ended.

**Cost.** A search makes one more round of calls, which auditors answer from memory. One more snapshot is sliced after scans have become quick again.

**Tests.** `SlowScanSimulationTest.andIfTheAuditorThatHasTheLastSnapshotIsLost` and `andIfTheLeadAuditorIsLost`, which both failed before. None of this has run on a real store.
