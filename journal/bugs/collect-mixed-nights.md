# `collect` passed a night whose load never began

**Found by** a model tester of fleets. The second night's hosts were stopped before load began. `collect` got their folders and one that was left from the first night, and gave that night's pass.

**Cause.** Runs were told apart only by when load began, so a folder with no such time matched any run.

**Fix.** `OneRun` compares the folders' [identities](../run-identity.md), for `collect` and `history`. A host that never reached the others has none, and refusing every such folder would fail a night
in which one host was cut off from the start. So it is taken only if most folders have the identity and it was not begun after their last report. Folders of 0.2.0 are compared by the start of load, under the same rule.

**Test.** `FleetNightsIT`.
