# A refusal after the close deleted the run's folder

- **Found by** a model tester of the operator's tools.
- **What happened.** The plan's `password_file` was deleted during the load. The run verified everything, then deleted its report, logs and history, and exited 2 as if its plan had been refused. By the code, a damaged file of counts did the same.
- **Cause.** After a pass the launcher asks the members once more who they are. A missing file is a refusal there as at the start, and the launcher answered every refusal by giving the folder back.
- **Fix.** Once the nodes have started, a refusal is a reason in the report, and the run is inconclusive unless it has failed. A damaged file of counts is left out.
- **Test.** `LateRefusalIT` and `NodeCountsTest.aFileThatALossOfPowerHasEmptiedHidesNoOtherCounts` failed before.
