# After the whole harness restarted, all unverified windows became one

**Found** by a model tester of the core. A copy with no history had too much money for 5 s, the audit ran 20 s behind, and every harness node was killed. The run passed. On the reference store a skipped commit got no name.

**Cause.** Leaders handed the ends of the windows on in memory alone, and only 256 of them. With none, the new leader audited all that time as one window with one snapshot, in which the drift had healed.

**Fix.** `WindowEnds` keeps them in the facts wherever they matter: under `audit_delay`, and beside a copy that does not list its commits.

**Cost.** In such runs each heartbeat adds a few dozen bytes to the facts until it is verified.

**Test.** `WindowEndsSimulationTest`.
