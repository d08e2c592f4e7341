# Answers in hand

## The problem

Five false passes had one cause. A reader had been given a wrong answer, and the harness dropped that answer because its usual way to judge it was missing. Four had a test that was expected to fail; the fifth was found by reading `DoubtAudit`.

## What was chosen

| the answer | why it was dropped | what judges it now |
|---|---|---|
| A balance beside a receipt that is neither the one before the transfer nor the one after | The account had to rest for two heartbeats. | Five such balances a second for each member go to the audit, whatever follows them. A node takes none while eight of its suspicions of that copy are open. |
| A balance that may be stale, beside a very old heartbeat | The audit's own history did not reach back so far. | The copy's history is searched too. If no history has the balance, the run cannot pass. |
| A heartbeat that nobody wrote | It looked like one that a failover dropped. | Twelve bits of each nonce are a checksum of the rest. |
| A stored transfer that lacks a leg, on a store with no history | No other member could be read at that position. | Old reads find the position of the receipt. The account must change there. |
| The first list of one area | The audit tallied only whole copies. | No call of the audit tallies two areas together, so each area has its own sums. |

## Options that were not built

- **Asking the audit about every third balance.** On a busy account nearly every read has one, and each suspicion is written to disk.
- **A longer checksum.** The nonce has 40 bits of its own. With 12 for the checksum, 28 still tell two leaders' heartbeats of one ordinal apart, and one made-up value in 4,096 passes. A copy that lies for longer than one heartbeat must be lucky each time.
- **Reporting a made-up heartbeat as a wrong read.** The row may have been damaged on the leader and copied faithfully, and the next heartbeat overwrites it. So it only bars a pass.
- **Tallying an area again only when its list has no match.** That saves calls, but the second tally comes after the window is verified, and the close would have to wait for it. Separate calls need no waiting. They cost at most one more call for each border between areas, and nothing on stores of up to four shards. That cost has not been measured on real machines.

The comparison of two members' lists of one area stays. It still judges a copy that was replaced before the audit read it.

## What went wrong on the way

Once a missing history no longer cleared a doubt, a sound run of `StaleBalancesSimulationTest` became inconclusive. The audit had dropped the history that would have cleared the read while the suspicion waited for its answer. An open suspicion of a worker's read now keeps that history for up to 48 more windows. Of ten seeds of that test, in which the store keeps little history and a worker's call takes 2.5 s, one is still inconclusive; all ten passed before, some only because the doubt was dropped.

That was not enough. A sound run whose lead auditor was killed also became inconclusive, because the successor does not know the history that its predecessor kept. So a missing history now leaves a doubt open only if the heartbeat was already old when it was read. That left a false pass, which the next section ends.

A sound follower that applied commits in batches was accused in `BatchedFollowerSimulationTest`. The balance that it had shown was in its history, but before the leg, among the changes of one position. Any change at the receipt's position now clears such a read, and followers are not sampled, since their history need not have each balance that they showed. That second half was a wrong guess: the first half was the whole cure. Followers are sampled again, and the batched follower passes.

## The history outlives the lead auditor

The false pass was wider than the README had said. A store that promised fresh reads lied for 0.6 s, and the lead auditor was killed 1.4 s or 1.9 s later. All six simulated runs passed, because the successor began at the verified heartbeat and cleared every usual doubt from before it.

| option | verdict |
|---|---|
| Leave such a doubt open | Tried before. Sound runs become inconclusive, since five samples a second are always under way. |
| Hand the captured pieces to the successor | Not built. The dead leader may have been the only auditor that held them, and the store's pin has let them go. |
| Let the successor leave the pin alone for some seconds | Not built. If leaders keep dying, nobody renews the lease. |
| Pin the 16 verified windows that doubts may need, and keep that place in the facts (`KeptPast`) | Chosen. The successor reads that stretch from the store. |

Only a store with a copy that cannot read the past pays for this, with about four more seconds of history. The pin gives that up when the store's budget for history is 60% used, as it does for a total that is being summed.

## No doubt is cleared for want of history

A usual doubt was still cleared in three cases: the history began after the read, the read's transfer was not in it, or four requests for it had failed. All three now leave the doubt open. The work was in keeping sound runs conclusive. A simulated sound store with 40 hot accounts, random faults and a worker that stands still for 8 to 18 s showed what was needed (`LateDoubtSimulationTest`).

| step | sound runs that ended as `unsettled-read` alone |
|---|---|
| Never clear. Ask the other members too, and record `KeptPast` also on a store with no pins. | at least 2 of 60 |
| A reader that stood still for 2 s raises nothing that it saw before. A third balance is sampled only within eight heartbeats of its leg. | 0 of 60 |
| The same, where every copy reads the past and the workers' reads name no position | 1 of 40 |
| Workers tell the audit that they sample such reads, and it keeps the past from then on. | 0 of 40 |

The first guess was that suspicions reach the lead auditor late. They do not, because the launcher passes on each node's file. The late ones were new: a worker that woke replaced a suspicion that the lead auditor had long since cleared, and the history of that moment was gone.

| option | why not |
|---|---|
| Keep history for as long as any worker is silent | A worker that is dead for good would hold the pin for the rest of the run. |
| Count a dropped sample as unread time | It is honest, but a wrong balance that is in hand would still end in a pass. |
| Keep the past on every store | The reference store would hold four more seconds of versions at top speed, for samples that it never needs. |
| Let another member's history convict the read | After a gap, nothing shows that the copy itself had the same rows. |

Clearing had also hidden a wrong assumption. The search began one heartbeat before the one that was shown before the transfer, but a failover and a new lead auditor can take back several. Every second try now reads all the history that is kept.

A sample is still only a sample. One whose node dies or stands still before it is saved, which takes about a second, counts as not taken.

## A first member with no history

One more doubt was cleared unread: that of a copy which lists no commits. It takes an adapter whose first member has no history while another copy has one, which no bundled store does. A simulated store of that kind gave workers made-up balances for four seconds, and passed on both of two seeds. The other members' history can now clear such a read. Otherwise it stays open, and the run is `unsettled-read` (`MadeUpReadsSimulationTest`).

If no member has history, nothing could ever clear a sample, so none is taken. That was so before, but the report did not say it. It now does, under `not_checked`.
