# A third review of changed tests

A model that wrote none of them read the tests, known issues and limits that changed from d08bdcfa to fdd2a440, after [the second review](second-review-of-changed-tests.md). It ran no test. Where a mark of expected failure came off, that shows the earlier failure; for new tests it has only their authors' word.

## Looser, or less than they seem

| test | change | judgement |
|---|---|---|
| `MixedBackupsSimulationTest` | a restored member that took no transfer may be "not examined"; 8 seeds for 3 | **Looser,** and right: it looks about to catch up. Some seed must still blame all. |
| `OffChainSchedule` | under harness faults, an entry may name no account | **Looser,** and changed after it failed. It already accepted no entry there, and kind and copies are still checked. But it no longer notices an entry that loses its accounts. |
| `OwnChecksTest` | checks are stopped by the server, not by their names | Stricter for built names. **Looser,** as the product is, for a function that names the call and catches the denial: that was refused, and now acts. It has a row and a mark. |
| `TopicReaderTest` | a missing last record must be waited for, not given as lost | **Turned round,** and right: the test then delivers that record, so the old form accused a sound pipeline. |
| `OwnTotalSimulationTest` | the bounds must hold any wrong total, not the last | A little **looser** for strikes that repeat, and right. |
| `MadeUpReadsSimulationTest` | its case of an empty answer went with an undone fix | Right: with no promise of freshness and no position, that answer is legal. |
| `ShardedStoreTest` | its mark is gone | The stub lost the stale guess along with the interface. `ChunksTest` and `ShardOplogIT` test the fix. |
| `PatroniIT` | reads the saved WAL | It looks there for a checkpoint. Lost transfers still come from the test's own copy. |

## Right, and as strict or stricter

| test | why |
|---|---|
| `LossSchedule`, `UnansweredLossSimulationTest` | "Proven first" now covers unanswered transfers, and a borrower cannot be cleared. That closes the second review's gaps. |
| `ReadingTest`, `ReadersTest` | More time is owed, and the old time must now fall short. |
| `ChunksTest`, `ShardOplogIT`, `MysqlGroupTest`, `EarlierAccountsTest` | They asserted a refusal or a setting that was the bug, and now the opposite. |
| `ReplicaArrangementTest`, `OwnSlotsTest`, `UpkeepTest.aReplyNamesItsCommit` | Each asked for one mechanism. `MysqlGroupTest`, `EarlierRunSimulationTest` and `AbandonedWalTest` ask for the result. |
| `WithoutEarlierRunsTest` | `AfterTheOpeningTest` has more states, though it does not count closed snapshots. |
| `ReadAuditTest` | A balance now needs a fenced transfer to excuse it, and the opposite case is added. |
| `LedgerRoleTest`, `OwnLedgerTest`, `SharedPostgres` | The same rights are refused, on the role that now runs a setup. A login with no such role is refused, and the changelog has the step. |
| `LedgersOnServers`, `MysqlReplicasTest` | The refused setups got a view. Plain ones must now run, and leave no login. |
| `LargeBankSimulationTest`, `PastBalancesTest`, `SearchCapSimulationTest`, `StartingCommitsTest` | What was fixed is required, and the mark is on what is left. |
| `DamagedSlotsSimulationTest`, `ListTalliesTest`, `LostTest`, `TrendCommandTest` | The old seed and figures stay, beside more. |

The other changes take off a mark, add cases, or touch signatures and fixtures.

## Known issues that were owed

| row | why |
|---|---|
| A lie to a paused worker | It had become a limit, with no test. The pause is the harness's own, and the third promise covers it. |
| One Galera node | It had become a limit. The argument holds only for the narrow login that the manual chose. |
| Outages on shards, on starved cores | A simulation backs one cause. Nothing measured shards again, where gaps had also been missing. |
| Hidden members that are left out; reports without an added shard; unread commits in a group, on Galera or in encrypted files; tables swapped twice | The manual or journal had them, but they are work not done. |
| The last 2 s of reading; balances in workers' snapshots; runs that share an epoch; a slice that does not fit; no account after a takeover | Each is a choice or cap of the harness. |

None of these additions has a test that is expected to fail. The need for `perl` and resharding already had rows, and left the limits.

These new limits stand, as no observer could know: Kafka's last record, a commit that is lost unread and unanswered, one whose log is gone, and a fault that comes and goes while every node stands still.

Every other row that left has a test. That for a gap in every copy's history asks only for some entry, and its real case is not recorded as run again.

## The testers' finds

Each of the 27 has a fix or a row. The fix for a saved binlog with a setup has no test, nor has the row for a restored subscriber with no history. A pause of 10 s that lasted 36 s on a replaced host was not traced.

Each test that the README names exists and has a mark, and each class with a mark is named.
