# An eighth review of changed tests

A model that wrote none of them read every existing test that was changed after f523663e, following [the seventh review](seventh-review-of-changed-tests.md). Where a row does not say that something was run, it was only read. Nobody else has reviewed the tests that this review changed.

| test | was the old form wrong? | is the new form as strict? |
|---|---|---|
| `ReadersTest`, the slow link and the fleet with no readers | Yes. Both had been turned round to assert a miss. | **Stricter.** The commit is again hidden for 1,000 ms, and the load must wait again. |
| `MadeUpReadsSimulationTest`, the lead auditor's death | Yes. It had three lucky seeds, and a lie of 1.9 s with one machine's timing. | **Stricter.** The lie lasts 0.6 s, on twelve seeds that include the old three, with both timings. |
| `BalanceGathererTest` | Yes. It required that balances are left out. | **Stricter.** The same inputs must now reach the audit. The two cases on what a commit proves are in `UnprovenRowsTest`. |
| `IngredientsIT`, a job that always fails | Yes. It required a false pass. | Yes. It requires exactly one reason, and that every commit was verified, so an overdraft or any other trouble still fails it. |
| `InjectorTest`, a restart of the launcher | Yes. It required that a pause of 60 s stay ended after a restart at 9 s. | Yes. A team's own action must still never run twice, every pause must be undone, and nothing may stay in force. The manual promises the new behaviour. |
| `InjectorTest`, a partition of which only the command is known | No. | Yes. Only its name changed. The fixture's patience is still 2 s for every old case. |
| `ClosingTest`, the last heartbeat | No. The method that it asked is gone. | Yes. An early heartbeat must leave one still wanted, and the later one must end that and get its snapshot. |
| `MissingRepliesTest` | No. A type changed. | **Stricter.** It requires the settlement itself, and not a count. |
| `OwnTotalSimulationTest`, a refused total | No. The reason's words changed. | **It was looser,** since it matched only the end of the reason. It now also requires the reason's code. |
| `IngredientsTest`, two refusals | No. They moved from the plan's reader to the checks before a run. | Yes. The inputs and messages are the same, and `Preflight` calls those checks. |
| `ReorderingFollowerSimulationTest` | Its one seed no longer reaches the sentence that it required. | Yes. Three seeds must pass the whole judge, and at least one must still have that sentence. |
| the known issue in `PaymentSimulationTest` | Its seed no longer showed the bug. | Yes. It keeps that seed and its assertion, and has three more seeds. The bug was then mended, and the mark came off. |
| `OperationSimulationTest`, a sound store whatever fails | It hoped that one of its 18 seeds would change the leader. | Yes. The seeds and their judge are the same, and a new case forces the changes of leader. |
| `TopicReaderTest`, `ReaderNodeTest` | No. | **Stricter.** Every sound case must also end with no overdue or stale row. |
| `ReplicatedServers`, a ledger's count of rows | Yes. It required changed rows in the conditional style, which hid a swallowed leg. | Yes. The old assertion holds for the style `custom`, and two more styles must count matched rows. |
| `ProverTest`, `FakeEtcd`, `TendedCluster`, the scenes on hosts | No. | Yes. They gained cases, or followed a changed type. `ProverTest` has the same assertion with more errors to choose from. |
| `ReportFilesTest` | No. The figure that it required is gone, and was never released. | Yes, for what is left. |
| `BundledIngredientsIT` and `IngredientsIT`, every ingredient must work | Yes. They raced the ingredients against a count of commits. | Yes. The counts of commits and the assertions are the same. An ingredient now has two minutes in which to work. |
| `BundledIngredientsIT`, prepared transfers | Yes. It hoped that a timed kill would meet one. | **Stricter.** The kill waits until the server shows a waiting `XA PREPARE`. It has the example's rate in place of `"max"`, which only served to make that likely. |
| `JournalRunsIT`, three plain runs | Yes. They needed 30 commits within 3 s of a busy machine. | **Stricter in count, looser in pace.** Each needs over 300 commits, but `pass.min_load` is now 0 in them. That is left, since a pace is what made them depend on the clock. |
| `JournalRunsIT`, MariaDB's kill | Yes. It required a pass of a server that can crash by its own bug. | **The assertions are the same, but the server does less.** With `innodb_force_recovery = 2` it purges nothing, so this test no longer has a journal beside a purge after a crash. |
| `PromisesIT` | No. | Yes. It only has more lanes. The promise check only prints more. |
| `JournalOnServers` | Its bank had three accounts, and one case inserts account 7. | Yes. No assertion changed. |
| `StatementSimulationTest`, `OutageSimulationTest`, `LossSchedule`, `LedgersOnServers`, `FailoverTest`, `LoggedStatementTest`, `CampaignPartsTest` | No. | Yes. They only gained cases or assertions. |
| `GroupOperatorTest`, `CommitReaderTest`, `GtidOrderTest`, `LackedTransfersTest`, `PlanFileTest`, `ViaTest`, `TrialsIT`, `TrendCommandTest`, `VerdictsTest`, `WorkerReadsTest`, `CampaignPageTest`, `SealTest` and their helpers | No. | Yes. Only their fixtures followed a changed type, or got addresses that resolve. |

This review also changed two assertions that required an open bug's wrong answer. `DatabaseTest` required that a table which never comes back is not called gone. `IngredientDrawTest` required that a seed with no planned rate needs no number of transfers. Each now requires the right answer, and is marked as a known issue.
