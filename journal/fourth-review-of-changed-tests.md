# A fourth review of changed tests

A model that wrote none of them read the tests, known issues and limits that changed from 767088d2 to abe2948b, after [the third review](third-review-of-changed-tests.md). It ran `SocketOwnersTest`, and what it added or narrowed, which nobody else has reviewed. Where a mark of expected failure came off, that shows the earlier failure; for new tests it has only their authors' word.

## Looser, or less than they seem

| test | change | judgement |
|---|---|---|
| `LongEmptyReadsSimulationTest` | outdated rows may be a `stray-write`, if the entry says that it may be either | **Turned round,** and right: with no history, a member that stores those rows gives the same answers. Empty answers must still be a `wrong-read`. |
| `MadeUpReadsSimulationTest` | a made-up balance that may be stale must bar the pass, and no longer fail the run | **Looser** than the expected failure, and right: the account may have had it before the history that is left. It passed before. |
| `Release18Test` | a new history needs heartbeats | Right: after a run has ended, nobody would drop its publication. It now requires none until they arrive. |
| `ThrowawayMembersTest` | its expected failure is deleted | Right: it made the second folder by hand, and so went round the refusal. `PathLockTest` now needs no Perl, and is never skipped. |
| `BlameSimulationTest` | its mark is gone | The loss is on every copy, but still has only bounds, as the log no longer reaches back. |
| `SlowLinkSimulationTest` | its row went from "late end" to "inconclusive" | Right by one real run. The test still shows only that the load does not end. |
| `LeftOutWriteTest` | one skipped commit no longer explains another account's row; four do | **Turned round,** and right: the old form hid a dropped leg. |
| `DoubtAuditTest` | its cases run for 5 simulated seconds, not 2 | A little **looser** in time, and right: a new case must outlast four failed searches. The assertions are the same. |
| `ShardLayoutTest` | new, for an added shard in the report | It covers the list alone. That the launcher asks again has only real runs. |

## Right, and as strict or stricter

| test | why |
|---|---|
| `AfterTheOpeningTest`, `OwnTotalSimulationTest` | The totals moved from one to the other. A replaying member's rows and position now go back too, and the old fakes must now be judged. |
| `TwoServersIT` | A member that was only warned of is refused, unless the plan leaves it out. |
| `OwnChecksTest`, `NoTokensSimulationTest`, `SearchCapSimulationTest`, `ColumnOrderTest`, `BorrowersOwnFaultSimulationTest` | What was fixed is required, and a mark is on what is left. The first closes the third review's gap. |
| `MendedPastSimulationTest`, `LapseSchedule` | Each accepts more only in a new case. |
| `DamagedSlotsSimulationTest`, `RunStateTest`, `WatchdogTest`, `SecretsIT`, `InjectorTest`, `EvidenceWriterTest` | More cases or conditions. |

The other changes add cases, or touch signatures and fixtures. The promise check and the lists of harmless mutants did not change.

Three marks also matched other failures, and are narrower now: in `MendedPastSimulationTest`, `RebuiltMemberSimulationTest` and `KeptColumnsTest`.

## Known issues that were owed

| row | why |
|---|---|
| Two renames over a second apart | The manual had it as a rule, but that second is the harness's own choice. |
| A subscriber that is restored with no markers | Its row had left whole, though the journal calls this case not covered. |
| A topic's compaction lag | A tester's find with no fix. |
| Bounds for a restored follower with a history | Its history has the receipts that the search lacks. |

The first three got a test that is expected to fail.

These new limits stand, as no observer could know: outdated rows to the end, receipts that are damaged before any check, an empty copy that gives no `history` token, and the commit behind a subscriber's count of skipped updates.
So does [a lie to a paused worker](bugs/lie-to-a-paused-worker.md), which the third review had put back: until that worker reads its socket, the run is the same as one on a sound store.

That a borrower's skipped commit has no right balances left with no fix, as it was not true. `BorrowerSimulationTest` now shows that.

Every other row that left has a test. That for the launcher's growth fails if the table is read whole again; a smaller growth is left, and has a row. One figure, `unknown` unlike `history`, left because it did not show again and can differ on purpose.

## The testers' finds

Each of the 22 has a fix or a row. Two parts of fixes have only real runs: a table's name in another case, and keeping to one member of a switched group.

Each test that the README names exists and has a mark, and each class with a mark is named. Three rows have no test: two about starved machines, and one of faults that were each seen once. Nor has the launcher's growth, and a row with several bugs often has a test for only one.

## The limits that 0.4.0 added

| state | limits |
|---|---|
| mended | a subscriber's trigger, a fence over a borrower's receipt, an unjudged piece of a snapshot, two faults on different copies as one entry, sound members blamed for a heartbeat, writes into another run's folder, added shards, filters of several channels |
| partly mended, and a known issue | readers that fall behind, the search's share of the heap, a commit that is lost unread, large swaps |
| a known issue | a shard's loss as a lower bound, two rewrites around a promotion |
| nobody could know or act | an unlogged write that is undone, a receipt like an earlier run's, lost unread or never applied, a member that goes back and takes no write, a failed query of your own, faults after every process is killed |

[The first review](review-of-changed-tests.md) judges every test that was loosened before 0.4.0. It left `LossSchedule` and `FleetSchedule` looser. The next two found the first mended, and the second but for the first 3 s of the trouble. It now weighs the whole trouble too, as it first did. The busiest node took 21% of its core, where 70% is allowed.
