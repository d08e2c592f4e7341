# A fifth review of changed tests

A model that wrote none of them read the tests, known issues and limits that changed from 422fca8c to c889482d, after [the fourth review](fourth-review-of-changed-tests.md). It ran single classes and seeds. Nobody else has reviewed the tests that it added.

## Looser, or restated

| test | change | judgement |
|---|---|---|
| `Cluster.hasHealed` | A borrower's bug may go unseen though a skipped commit left another account wrong. | **Looser,** and right: that account says nothing of this bug. But seed 7700025 no longer needs two entries, so a new case of `BorrowersOwnFaultSimulationTest` excuses neither bug. |
| `LossSchedule.counts`, and the marker of the crash test | A whole count may say "at least" after any log node has restarted. | **Looser than needed.** With two restarts required, one of 260 schedules failed: seed 7 of `CellSimulationTest`, whose cause was not traced. That is now a known issue. The oracle stays, and `ExactLossSimulationTest` requires an exact count after one restart. |
| `EarlierRunSimulationTest` | Any positive lower bound will do, and no commit need be named. | **Looser than needed,** because the log knows the first acknowledged transfer. The old test is back as a known issue. |
| `ReadingTest` | It asks the leader's check, and no longer the verdict, whether readers kept up. | **Looser.** A backlog that comes as the load ends can pass, and the guarantees gave that as a limit. It is now a known issue. |
| `WorkerReadsTest` | A balance that is no number replaced a negative one. | Right, since a ledger may store an overdraft. A negative one must now stay a suspicion, and `MadeUpReadsSimulationTest` follows it to its finding. |
| `ReadersTest` | Two misses became "caught, or reported and owed". One wait grew by a second. A list that takes 1.2 s no longer counts as read. | Restated, and right: more time is owed than before. |
| `Rig.lost`, `UnseenRollbackTest`, `restarts_the_log` | A count is "at least" after the whole log has restarted. | Restated. The figures must still be whole. |
| `Mode.withABorrower`, and the borrowers' tests with no history | They are gone. | Right: that plan is refused, and two tests require the refusal. |
| `LendingTest` | No row counts that was read through a wrong lender. | Restated. A row that was read through a sound member must count, now also beside many faults. |
| `OwnChecksTest`, `LedgersOnServers`, `MysqlReplicasTest`, `GaleraNeighboursIT`, `SharedMysqlIT` | Checks run only as the ledger's role, and no login is made that replicates. | Restated as refusals. They still require that no slot is made and no login is logged. The review found no test that still shows that an administrator's routine is confined on a throwaway cluster. |
| `DatabaseTest` | One missing table never counts as gone. | Right: a table that returns after the run gives the same answers. |
| `StartingCommitsTest` | GTIDs that are declared after a dump are refused, and no longer set aside. | Restated. The rest of that row left without a fix, on a test that shows the new numbering to have a new history token. |
| `JournalRunsIT` | A run with a split brain was removed. | It was never released, and its staging depended on timing. |

`RunStateTest`, `LogCountsTest` and the promise check of verified versions are stricter. The other changes add cases, or touch signatures and fixtures. Every test that lost its mark of expected failure asserts the right answer or one of the restatements above.

## Tests that were seen to fail

With their fixes reverted, the new cases of `RunStateTest`, `BinlogFileTest`, `ReceiptPlacementTest` and `MysqlGroupTest` fail.
On the code before the fixes, so do the formerly marked cases of `BlameSimulationTest`, `RebuiltMemberSimulationTest`, `RestoredFollowerSimulationTest` and `SoundCopiesSimulationTest`, the restarted readers of `ReadersTest`, and two new cases of `BorrowersOwnFaultSimulationTest`.

## Known issues that lacked a row or a test

| bug | how it showed |
|---|---|
| A restored follower has neither the slots nor the history of its loss. | In 4 of 4 seeds its bounds began after the first lost transfer. |
| A follower's snapshot has a made-up balance. | 9 of 40 seeds had no finding. Three of them, which pass, are now the row's test. |

A member that goes back during a failover still has no test.

## A later change, checked by another model

`PatroniIT` failed once: it expected the commit at 0/04067080, and the run had named 0/04066EC0. The WAL showed that the fork lay exactly at the
commit record of a transfer whose updates came before it. The test read the WAL only from the fork on, and so missed that transfer. It now reads
from the start of the fork's segment, with the same assertions. An independent count with `pg_waldump` gave the run's 652 lost transfers.
