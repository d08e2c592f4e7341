# A group that was switched to several primaries was accused

- **Found by** a model tester of the connectors. It was a regression: 0.4.0 was inconclusive.
- **How it showed.** `group_replication_switch_to_multi_primary_mode()` under load, with the default GTID blocks, gave a "proven" `misplaced-commit`.
- **Cause.** Only the start of a run refused blocks where all write. After the switch the workers wrote to every member, and `GtidOrder` took each change of maker for a new primary, who comes after all commits of the old one. Members log such commits in different orders.
- **Fix.** While the group has blocks and several primaries, `SourceWatch` keeps to the member that it had. If the maker changes all the same, the reader asks the member for its mode, and doubts every commit from there on.
- **Test.** `GtidOrderTest.blocksAreReadOnlyUpToWhereASecondMemberWritesBesideTheFirst`. Keeping to one member has only real runs: the switch failed before and passes now, also with a switch back, and with blocks of 1. With another client on a second member it is inconclusive, and says why.
- **A second fix.** A binlog does not show the mode, so an auditor that first read such commits after a switch back took them for primaries in turn. The run now writes nothing in that mode, in place of keeping to one member. Polls come up to 200 ms late, so each heartbeat also asks for the mode just before it is sent. `MysqlGroupTest.aGroupWithGtidBlocksGetsNoHeartbeatWhileAllWrite` shows both. Ending the run at once was considered, but an adapter has no way to do that, and a switch back lets the run go on soundly.
- **Cost.** One more query of a group's writable members with each poll, five times a second, and one with each heartbeat.
- **The pause was then blamed on the store.** The adapter declined with `UNAVAILABLE`, which the harness cannot tell from a store that is down, so a 15 s pause became an outage of 15.1 s and could miss `max_outage`. The adapter now declines with `WITHHELD`. While the latest read has ended so, no worker or leader counts itself as waiting for the store, and the pause's reason is the adapter's own words. `OutageSimulationTest.timeInWhichTheAdapterAsksNothingIsNotTheStores` failed before.
