# A host's rejoin ended a lasting fault for good

- **Found by** a model tester of the operator's tools.
- **What happened.** A fault on a member was to last until the run's end. The fleet's first host crashed and rejoined, and the rest of the run passed on a healthy cluster.
- **Cause.** A dead launcher's faults are ended, as they must be, and the next launcher took an ended fault for one that was over.
- **Fix.** The next launcher applies the rest of such a fault as a further application, with a number of its own, so the report shows the gap. That holds for a kill, a pause, a cut, a delay, a shifted clock and a full disk. Nothing is destroyed twice, and no action of the team's own runs twice. A fault that recurs goes on with its next turn.
- **Test.** `InjectorTest.aRestartEndsWhatWasInForceAndAppliesAgainOnlyWhatStillLasts`. It replaces a test that required the fault to stay ended.
- **Cost.** None.
- **What is left.** A fault with `after` or `until` is not taken up in this way.
