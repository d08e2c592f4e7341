# Workers were given made-up rows, and the run passed

**Found by** a model tester of the clients' record, with a mock store behind the remote protocol.

**Cause.** A worker judged a value only if it could read it again at the same position, or if it was malformed. A transfer that built on a wrong one was refused, which counted as a plain abort.

| what a worker read | what it is now held against |
|---|---|
| A balance in a fresh read | `FreshBalances` repeats such reads between two reads of a member. If those agree on another balance, the audit looks for it in the account's history. |
| A receipt | The intent with that number. |
| No account, or more than the bank, beside the receipt in one snapshot | The audit, which calls it a wrong read unless it finds the row damaged. |

A later read would have settled the last one sooner. But replication writes over a damaged row, so damage would have been called a wrong read.

**A wrong guess.** The first fix doubted a balance that differed from what the worker's own transfer had just left. It passed the simulation and missed the tester's case: transfers on the accounts that were lied about were all refused, so none was read back.

**Undone.** An empty answer from a store that may be stale was called wrong if it came again while every copy had the row. That accused a sound store in 135 of 5,000 simulations. With no promise of freshness and no position, the answer may be of a version before the opening, and nobody can tell. It counts as not judged.

**Possible balances.**

- Reads that may be stale are sampled like fresh ones. The heartbeat in the same read says how far back to look. But its rows need not be of one snapshot, and the audit has no history back to the opening, so a balance that is not found only bars a pass. The test had asked for a finding, and now asks for `unsettled-read`. A first try looked through all history that is kept, and caught 2 of 8 seeds: the oldest captures were released while it asked. From the verified position it catches 8 of 8.
- That made a sound run inconclusive. A model tester of the fix gave accounts from a cache 10 s behind, beside a fresh heartbeat. Such a balance is now looked for in all history that the auditors and the first member have (`DoubtAuditTest`, `StaleBalancesSimulationTest`). A tester read that four failures of this search cleared the suspicion; it now stays open. The close also waits for a sample that is under way, since a suspicion that is raised after it stays open. If that has been collected too, the run is still inconclusive. Undoing the fix would bring back a false pass, which is worse.
- A third balance beside a receipt is followed like a stale leg, in memory. It goes to the audit only if the account then shows what the transfer left, and rests. Asking about each was rejected, as every question unpacks several windows. It catches 7 of 8 seeds.

**Still open.** The eighth has 8 accounts, of which none rests. And a stale read beside a heartbeat from before the audit's history is not judged.

**Test.** `MadeUpReadsSimulationTest`.

**Cost.** On a store whose reads have no positions, as every SQL store, all workers together make ten small reads more in a second.
