# A campaign that a signal stopped exited 1 with no violation

**Found** by a model tester of the operator's tools. It sent the signal while a run that had missed an objective was tidying up. A Ctrl-C that killed `keytool` during a start did the same, and that seed then stayed inconclusive for good.

**Cause.** The handler of the signal took every result short of a pass for a failure. A launcher whose start failed did not look whether it had been interrupted.

**Fix.** The handler exits 1 only for a finding, and otherwise 3, as an interrupted run does. A launcher that is interrupted before it watches the run always gives `interrupted` as a reason, so the seed runs again.

**Test.** `HuntIT`.

**Cost.** A stopped campaign exits 3, where it used to exit 130 or 143.
