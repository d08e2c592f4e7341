# One member goes back, and then diverges

**The problem.** An etcd cluster was rebuilt from snapshots, and one member was given an older one. It lacked about 450 transfers for good, refused every later heartbeat, and answered some clients from its own rows.
Of three runs on 0.3.0, one blamed the two sound members as proven, for 60 transfers that only the restored member had acknowledged. One called it a split brain at a later commit, and one was right.

The audit had passed the lost commits, so no window could fail on them. The reading off the chain dropped a copy that had gone back, as it may be a joiner.
The count of losses takes only members that show a recent heartbeat, so the verdict went by which member the heartbeats happened to reach.

| option | verdict |
|---|---|
| Let the count of losses take each member in turn, and keep the earliest | No. A run keeps one `loss`, the fullest, and the sound members' later count can be the larger. |
| Blame a member whose heartbeat has gone back | No. One that is restored and then catches up is sound, and looks the same for seconds. |
| An exhibit for each member: it lacks a transfer that it had shown, another keeps it, and it has gone on | Chosen. No prefix of one order has a later commit and lacks an earlier one. |

"Gone on" is any of: its own position where members share positions, the floor of its heartbeat, a committed transfer that came later, or a marker that it alone acknowledged.
"Had shown" sets it apart from a split brain, whose members never had what they lack. The count, and the check that the balances follow from the slots, are those of any loss.
What the others lack of its later answers is dropped as an effect.

If the audit had not read the lost commits, the member looks like one that skipped them, and its windows usually say so. In 2 of 12 simulated runs they also blamed the sound members,
since the member had their later transfers at versions that it used again. So at the close, if the findings are none or blame another member, it is convicted of lacking one transfer and holding a later one that most members have.
Doing that at once would have renamed every skipped commit on etcd, which the windows place better.

## Wrong guesses

- A version was taken to say that the member had shown a transfer. Versions are used again after a restore. The simulation blamed the one copy that had kept the old history, and a real run blamed the sound members
  for transfers that the restored one had numbered low. Now the transfer must be verified, or the member's own heartbeat must have gone back.
- Only what came after the first lost transfer was taken for its effect. The member also gives out the versions of the heartbeats just before it, and one real run blamed the others for a misplaced commit there.
- A member had to have shown a lost *transfer*. One that was restored before the audit had read any had shown only heartbeats. It then acknowledged a marker, and all copies were blamed for lacking that.
  To lose a heartbeat that it had shown is also more than to be deposed, so it now counts, unless the whole store has gone back.
- Only the leader's memory of the heartbeats said which transfer came later, and a new leader has none. It then blamed the others too. Versions in replies now count, for transfers that most members hold.
- What a member had shown beyond the verified heartbeat was in the leader's memory alone. One leader checked the member through version 63, while a slow copy kept the verified heartbeat at 16. The member went back to 42,
  the next leader could read it only that far, and so took it to have left there: a `split-brain`, in 1 of 180 simulated runs, and in 15 of 20 that aim at it (now 0 of 30). Each member's last agreed heartbeat is now one of the facts (`Shown`).
  Handing it on with the leader's updates would have saved a write of the facts for each window, but would not outlast a restart of the whole harness.
- 1,400 runs of fresh seeds then blamed the sound members nine times, always for a write that the restored one alone had:
  - Where replies have no positions, a lost transfer that was not yet verified had none either, and was passed over. Its slot's history on a member that keeps it now gives a bound,
    and says which of the transfers that it holds came later.
    And a member that has lost a heartbeat has gone on if it holds a transfer that most lack, or an unkept marker as recent as that heartbeat.
  - A member that went back unseen, to just after a heartbeat, still took the later heartbeats, so it looked like one that keeps what the others lost. But such a keeper took its own transfers
    before those that it lacks, and this one took them later in the same streams. That is evidence, not proof: a stream's transfers can overtake each other while in flight.
  - It showed a later transfer at the version of a lost heartbeat, beyond what the audit had read there, and the others seemed to miss that commit. A placement whose only witness is such a member is now dropped.
  - The last look counted as complete though one of the accused had not answered.
- Its window ends where the others have a heartbeat, so it can hold their later markers, which they then seemed to have skipped. Only a copy that shows the window's last heartbeat is now a witness of markers and fences.
- The balances were read again at every look. Each reading counted as headway, so the close never ended. They are read twice at most.
- The close waited 60 s for the count of the whole store, which a member on a heartbeat of its own keeps open. It ends once a minority's loss is counted.

**Not covered.** A member that goes back and then takes no write cannot be told from one that is about to catch up. The run waits for it, and is inconclusive.
Two further cases with positions of their own are [mended since](bugs/blame-only-what-was-read.md).

**Cost.** One read of a row on each member every 0.7 s while some copy's history stands still. Slots are read only if a heartbeat has gone back.

**Tests.** `SoundCopiesSimulationTest`, `LapseRuleTest`.
