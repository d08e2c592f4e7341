# Are the changed tests still strict?

A test that is changed with the product can hide a bug. A model that wrote none of these changes read each expectation that was changed or deleted after 0.4.0, and each that was loosened before it. It judged by reading, but ran what it tightened. Nobody else has reviewed those tightenings.

## Changed after 0.4.0

| test | change | judgement |
|---|---|---|
| `OpenSeedsSimulationTest` | searches 30 seeds for its bug | It passed over every other failure, a false alarm too. It now passes over only failures to settle. |
| `OwnTotalSimulationTest` | a total with no marker fails, a refused one bars the pass, a slow one is awaited | Follows the fix. One assertion was lost, that a pass lists no total as unchecked. It is back. |
| `ReadAuditTest` | "nothing is judged before this leader" begins one window earlier | The moved case is now a suspicion, which is stricter. What is left **asserts a miss**: `LateBalanceChangeTest` shows it as a known issue. |
| `ClosingTest`, `MissingRepliesTest`, `LastCallTest` | no sentence on silent nodes or unheard streams | The verdicts are the same, and an open suspicion now bars the pass. But the report says less, and that is right only where the silent node's disk is read. |
| `RunSchedule` | a sound run may be `history-lost` if all three members were reseeded | Follows the fix. It was wider than the fix, and now needs the three gaps to overlap. |
| `PostgresGapIT` | `pg_upgrade` is `history-lost` | Follows the fix, at the cost of a sound run's pass. It still requires no finding, and the swap verified. |
| `TableSwapSimulationTest` | its mark as a known issue is gone | Stricter, but one seed is weak proof of the fix. |
| `ReadingTest`, `ReadSimulationTest`, `SuspectsTest`, `DoubtAuditTest`, `ReadersTest`, `DropWatchTest`, `BorrowerSimulationTest`, `PartSnapshotSimulationTest`, `MissedUpdatesTest`, `RelationTest`, `ChunkMapTest` | they asserted giving up, a miss or a guess, or used what the fix replaced | Right. |
| `BookkeepingSchedule`, `LapseSchedule`, `LossSchedule`, `FollowersIT`, `own_word.py` | more conditions | Stricter. |
| `WindowsTest`, `NoMoreHistorySimulationTest`, `FetchedLogTest` | a method, a sentence or a file moved | As strict. |
| `InjectorTest`, `WaitingFaultsTest`, `HuntIT`, `SecretsIT` | a command's words are in its log, and not in the report | Follows the fix. |
| `OwnLedgerTest` | the login no longer owns the user's table | Right: `LedgerRoleTest` has the owners. |
| `OwnMysqlIT`, `ReplicatedServers` | the login has `TRIGGER`; the cluster trusts function creators | Easier set-ups, which follow two upgrade steps. |

The other changes are to signatures and fixtures. The lists of harmless mutants lost three lines and gained none.

## Loosened before 0.4.0

| commit | test | now |
|---|---|---|
| 2639aad7 | `ReadingTest`, `ReadersTest` | Both are as strict as before. The hidden commit is a known issue again. |
| 0dfb0cae | `MissedUpdatesTest` | As strict as before. |
| 0dfb0cae | `GaleraNeighboursIT` | Right: an edit that is in no log, and is undone before any read, leaves nothing to observe. |
| 0dfb0cae | `InventionsTest` | Right: the receipt may be a late one of an earlier run, so it can bar a pass but accuse nobody. |
| 57963b51 | `PartSnapshotSimulationTest`, `BorrowerSimulationTest` | As strict as before. |
| 2ff22b82, 69b2e854 | `LapseSchedule` | It now checks the kind, the commit and both bounds. Two more kinds are right, as a commit that was lost unread looks like one that was never applied. |
| 4b459ac3 | `LossSchedule` | The product's own flag no longer excuses it alone. **It still hides a bug:** after harness faults a loss can get bounds, though the log has all. |
| 419377d2 | `PaymentSimulationTest` | The entry must list the transfer in every mode again. The bound one version later is right: the damage comes after the version that is noted, which may have been checked and found good. |
| a82d367e, 7e3da23b | the promise check's kind | Right: one lost transfer that no history listed looks like one that was never applied. |
| 1b91075a | its snapshots | Right: only a claim that a finding lowered to its own bound is exempt, and the higher claim is still checked. |
| 0778d890 | its replays | Right: the blame and the rows must still be the same, and only a name can choose between equal copies to quote. |
| 3075d92b | `OutageSimulationTest` | An outage of 600 ms is played again, now with no commit answered in it. |
| d7a899e9 | `SourceAndReplicasIT` | Right for a test that must pass: with the only complete member cut off, no safe promotion exists. It no longer plays that overlap. |
| 5e7654a5 | `EtcdHistoryIT` | Right: the loss and its oracle are the same. The old staging could leave an etcd member that never served again. |
| 44c6f59c, 7e3da23b | `HuntIT`, `TrialsIT` | Right: no limit changed. |
| 4168ea0f | `FleetSchedule` | **Still looser.** A node that is swamped only in the first 3 s of the trouble, or after the fifth, goes unseen. Whether one is has not been tried. |
| 2d1bbba2 | `RunIT` | Right: without the fix the paused nodes stay for ever, so any wait shows it. It no longer shows that they go promptly. |
| 27abdfb7, bba52f28 | more seeds until a marker shows | Right: that widens the search, and excuses nothing. |
| 03cfd8bf | `NightOfOutagesTest` | Right: a recovery cannot be shorter than its outage. |
| 76350f2d | the selftest was run again until green | That hid a bug, which is mended: `LastingReadFaultSimulationTest`. `LongEmptyReadsSimulationTest` shows what is left. |

## Wrong guesses while showing the open bugs

- A member that never gives its rows again is no fair test of "wrong reads are called a loss": with no history, nobody could tell the two apart. The reads must come right later.
- Killing only the leader beside a copy that is down made no auditor read the store's old history again. Restarting every auditor did.
- In a bank of 1,000 accounts, a rebuilt member that skipped a commit was a `stray-write` in one seed of four. With 10 accounts it was in three of three.
