# A second review of changed tests

The reviewer is a model that wrote none of these changes. It read each test whose expectations, timing or tags changed after [the first review](review-of-changed-tests.md), and that review's own tightenings. It judged by reading, and ran only what it tightened or added.

## Looser, or less than they seem

| test | change | judgement |
|---|---|---|
| `ShardedMongoIT` | a loss of one transfer may be a `missing-commit` | The old form was wrong: one commit that was lost unread looks like one that was never applied. The commit is still held against the oplog. At first the product's own count chose the kind. Since this review, the oplog must also show that only one answered commit is gone. |
| `LossSchedule` | harness faults excuse nothing; a lost transfer with no reply excuses bounds; an unordered borrower may go unblamed | Stricter under harness faults. **Looser** otherwise: an exact count needs no commit, any unanswered transfer excuses a missing one, and the borrower can be cleared. With the first and last closed, 119 of its seeds still held. |
| `ReadersTest` | "a hidden commit is caught though all readers stand still" became "that time is made up" | Right: no product could pass the old form. But readers that are only behind may still pass over a tenth of the load and 5 s, and no test shows that miss. |
| `ReadersTest`, commits passed over | only lists are slow, and no longer every call | **Looser,** as the product is: its old case, calls of 600 ms, is now required to count as keeping up. |
| `OwnChecksTest` | a superuser's check is refused for the names in it, and no longer by the server | Follows [an undone fix](bugs/postgresql-checks-had-every-right.md). **Looser,** as the product is. |
| `WrongAnswerSimulationTest` | a stale leg on a copy that reports no restarts is inconclusive, and no longer a fail | Looser with the product, and right: two reads prove nothing if a failover between them would go unreported. A pass is still refused. |
| `HistoryInHandTest` | its mark is gone | It also passes if the read is refused. `LargePieceTest` is the test of the fix. |

## Right, and as strict or stricter

| test | why |
|---|---|
| `SharedMysqlIT`, `SharedMysql` | A carriage return in a salt split the row of the run's own login. The same rows are left out, and after `clean` the whole dump must still match. |
| `FaultsIT` | The shell's words moved to a log. The test requires them there, and the status and that log's name in the report. |
| the tags of `TrialsIT` and `ShardedMongoIT` | They give more cores. No seed, load or limit changed. The campaign's twelve seeds are now two tests of six, and each run must still be conclusive. |
| 198c0f5c | Seven patterns are narrower, `PaymentSimulationTest` has one more condition, and the outage of 600 ms is an added case. That commit also had a compiler's stray file, which is gone. |
| `LapseSchedule` | A split begins at the member's own commit, which may come after the first transfer that it lost. The bounds are the same, and the commit must now be its own. |
| `FirstMemberGoneSimulationTest` | Bounds are still required where no member answers. Where one does, the commit is. |
| `LendingTest`, `ReadAuditTest`, `LateBalanceChangeTest` | Two asserted a miss. The opposite is now required. |
| `Cluster.hasHealed` | A copy was compared with a member that might have the bug itself. |
| `BugSchedule` | Bounds are now checked. Slipped numbers are held to the arming, as the first commit to slip may be a heartbeat. |
| `ReadersTest`, the second list | With four partitions its fault failed the first list too. It now also requires the finding. |
| `InventionsTest` | It lists a longer stretch, as the audit would, and wants the same one balance. |
| `ChangeFileTest`, `PinBookTest` | A change is kept until it is judged, and a hint until the next. Both still require that these go in the end. |
| `GtidOrderTest` | Its expected failure moved to real servers, in `MariaReplicasTest`. |
| `SlowScanSimulationTest` | Two expected failures have fixed times in place of a search of seeds, and the same patterns. |
| `EntranceTest` | The founder hears one more host before it claims the store. The assertions are the same, and a new case has too few hosts. |
| `StoredRunIT` | "At most" is no longer added to a line that has it. |
| `FleetSchedule` | It weighs the trouble to its end again, which undoes the loosening of 4168ea0f but for the first 3 s. |
| `RunSchedule`, `Schedules`, `OwnTotalSimulationTest`, `CheckIT`, `SecretsIT`, `TypedSecretsTest`, `FencerTest`, `PastBalancesTest`, `HaltedReplicaTest`, `WrongAnswerSchedule` | More cases or conditions. |

The other changes take off a mark, or touch signatures and fixtures. The lists of harmless mutants and the promise check did not change.

## Wrong guesses while showing the open bugs

- A transfer that is answered "unknown" at once is settled before the restore, and so is counted. Its reply must still be due at the restore.
- Slow links to the auditors spoil no count, as a worker node stands in. Every link must be slow.
- No schedule made the order of transfers mislead. Holding some back for 1.5 s around one member's restore blamed no sound member in 18 seeds.
- A fault in a gap of every copy's history was found in 12 of 12 schedules with slow searches, some with slow links or a late audit too.
