# An earlier run's rows were taken for this run's

**Found by** two model testers of the stores. A sound standby was rebuilt from last night's backup, and got a `wrong-read` while it caught up. If the whole store went back that far, its loss was counted far too low.

**Cause.** Heartbeats and receipts did not say whose run they are.

**The first fix failed.** After a break of 0.4 s in a member's snapshots, the next was asked for the run's mark, and withheld if that was another run's. But a replica also replays the dropping of the tables, with no mark, and the opening, with this run's mark and no accounts. Once one snapshot was given, none was asked again.

**Fix.**

- Each heartbeat takes the top 20 bits of its nonce from the one before, so they name the run. The row's format is as before.
- `AfterTheOpening` goes by the heartbeat in each snapshot. It withholds one of another run, or from before the opening, [only while the copy may be replaying](empty-after-a-restart.md).
- A heartbeat is never built on another run's. The store then counts as back at nothing.
- On a real store, a run's epochs start where its number says. Runs with a follower already started at random.

**Rejected.** A field for the run in each receipt: users' own tables and adapters hold that text. To show such a member as empty: readers would still see its accounts come and go.

**Left to chance.** Two runs share their heartbeats' bits once in a million, and a first epoch about once in 20,000, or in 1,400 with a follower. The run still fails then, with too low a count. One test in `EarlierRunSimulationTest` shows that, and is expected to fail.

A fix was worked out and not built. A store that is back at nothing cannot hold a verified transfer, so such slots could count as empty, and the count as a lower bound. But a fork does not record whether it met another run's heartbeat or none, so a store that had lost only its markers would be given a loss that it does not have. And if nothing was verified yet, the slots still deceive.

**Tests.** `AfterTheOpeningTest`, `EarlierRunSimulationTest`.

**Cost.** One more read for the few snapshots that are not asked for their heartbeat. Transfers are drawn from the seed and the stream, so two runs of one seed on a real store now send different ones.
