# A fault ended early, and the report gave its full length

- **Found by** a model tester of the built-in faults.
- **What happened.** A second run ended the first run's partition. Behind a prefix that needed 11 s, every fault ended after 40 s. A fault was also dated from the call of its prefix, up to 14 s before its effect. All of those runs passed.
- **Cause.** A step ended another run's faults though their lease was fresh. A renewal was killed after 10 s. Nobody looked whether a fault was still there when it was ended.
- **Fix.** A run waits for another run's lease, and no undo touches another run's faults. Renewals overlap. Each renewal and each undo checks that the fault is still in force, and a lapse bars a pass and shortens the fault in the report. The host says when the fault took effect, and its time counts from then.
- **Test.** In `HostStepsIT`, `a_run_leaves_another_runs_fault_alone` and `a_fault_that_has_ended_early_is_told` failed before. `LeasesTest` and two tests of `InjectorTest` have the launcher's half.
- **Cost.** A fault ends later than before, by the time that its prefix needs. A run whose host was out of reach for 40 s is now inconclusive.
