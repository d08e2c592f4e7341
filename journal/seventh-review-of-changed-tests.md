# A seventh review of changed tests

A model that wrote none of them read the tests that were changed between 069f8943 and 93e9a49d, and two later ones, after [the sixth review](sixth-review-of-changed-tests.md). Where a row does not say that something was run, it was only read. Nobody else has reviewed the tests that it changed.

| test | was the old form wrong? | is the new form as strict? |
|---|---|---|
| `JournalOnServers`, and the case that `JournalOnMariaIT` lost | No. Both required a refusal that the design has since dropped. | **Yes for what it replaces,** and it covers a second shape of plan. It requires other tokens after a stray, and the first tokens again afterwards. The product is looser: a read that goes back is excused for about 3 s after a stray. A writer that becomes a reader with no restart still has its own case. |
| the promise check's `outage` | Yes. It took the moment at which a paused worker read an old answer for the store's. | **Looser above, stricter below.** Only upper bounds ignore those answers, and only if that worker was paused for over half a second of the wait. Lower bounds use every answer, and the longest gap must now be one outage. Shorter gaps may still be split. |
| the promise check's kinds of operation | Yes. A bank of up to 263 accounts has at most 32 holds, and each shares a limit. | Yes. With three currencies the same holds for a few more accounts, and the check would then object wrongly. No scenario is known to have that size. |
| `FirstMemberGoneSimulationTest` | No. The product now names more. | **Stricter.** The bound must equal the commit, and a commit may be named only if the member wrote the row again. |
| `PauseFinderTest`, `WorkerHealthTest` | Their fixtures had a commit with no acknowledgement, and a first order that nothing bore out. | Yes. No assertion changed. |
| `StaleBalancesSimulationTest` | It struck reads that no longer exist. | **Yes.** It only requires a pass, so two changes were tried. Both cases fail if the balances are made up, and the second fails if the close does not wait for the worker. |
| six cases of the log that call `Rig.retireClosed`, and `LogSchedule` | They waited 12 s for a stream to retire, which now happens only to one that cannot be used again. | **The assertions are the same, but the test now starts the retiring.** That a node does so by itself is shown by one case of `StintsTest`, with no fault. No schedule shows it under faults. |
| `Truth`, `DiskWitness` | They forbade any sending after a close, which a stint does by design. | As strict as the design allows. Sending must follow a stint that two disks saw begin, and only aborts that were never sent are forgotten. |
| `RetiredStreamsTest` | It lost its mark as a known issue. | **It was too loose:** 19 streams of 20 would have passed. It now requires the two that the design gives. |
| `GroupJoinTest`, `VerdictsTest`, `WorkersTest` | No. The deputy now reads a fence before it reports it, and two types changed. | Yes. `WorkersTest` now also requires the right transfer. |
| the cases of `shrink` that left `IngredientDrawTest` | No. | Four are in `ShrinkTest`. The one on the order of tries went with that order, and a case that counts the runs stands in its place. |
| `BorrowersOwnFaultSimulationTest` | By its author's account, yes: two strikes on one account leave no member to compare the follower with. | **Looser in one seed of three.** Two seeds must still blame both copies. The third may blame only the member, but only if two strikes share an account and the entry calls the follower unexamined. |
| the known issue in `CellSimulationTest` | Its seed no longer lost anything. | Yes. It plans the faults, and is expected to fail with the same assertion. |

`BalanceGathererTest` was changed by this review, with [the mend of a false pass](workers-balances.md#a-member-that-is-wrong-too). Its first case required that the worker is done after one read of the member, which was the bug. That is now required after a later snapshot, and at the end of the load.

## Two later changes

`BugSchedule` now accepts a later bad commit by a copy's own number, if the entry does not call it the first. [Its journal page](bugs/carried-error-blamed-a-copy.md) has the evidence, and this review's author read the change.

`RolledBackBoundSimulationTest` damages a row as a scan begins, and requires an entry for it. Once the schedules had shifted, seed 4 passed with no entry. There a transfer had written the row after the snapshot was opened, so the scan read the older, sound version, and the next transfer overwrote the damage within 80 ms. One read of a worker was given the wrong balance, but such balances are only sampled, and this test has the auditors' readers off. The test now waits for a scan whose snapshot has the row's newest version. Its seeds and assertions are the same.
