# A reader's objection came after the verdict

**How it showed.** After a change of timing, a seed of `BorrowerSimulationTest` passed a run in which an unordered follower had made up a receipt.

**Cause.** Such a slot may be an earlier run's, so its reader tallies it as sound and notes a reason against a pass. The tally went straight to the leader, and the reason with the next beat.
Once [only the closing scan](damage-at-rest-in-one-entry.md) read the slots, the proof could be complete first.

**The first fix was too narrow.** It sent that one reason with each tally. The same race was open for a line of "not checked", for a wrong read that an auditor's own reader found,
for a read that it still doubted, and for a worker's finding, since a beat could carry "this worker is done" and no facts.

**Fix.** No word that brings a pass nearer travels ahead of its sender's notes (`Facts.notes`), and the proof needs one last word from every auditor (`LastCall`). `LastWordSimulationTest` has the cases.

| option | |
|---|---|
| wait two beats before a pass | narrows the race, and does not end it |
| the last call alone | a reader can give its tally and die |
| notes with each word alone | a reader that holds no piece need say nothing |
| both | chosen: one round trip more in a pass, and 4 s if an auditor is paused or cut off |
| no pass without every auditor | would make sound runs inconclusive |

**A limit that was none.** A wrong piece of a snapshot could pass if every copy had lost its past, as "no observer can judge it". But the log has every transfer, and the next snapshot is sound.
`LoggedBalances` works back from those two.
