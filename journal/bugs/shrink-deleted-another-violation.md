# A shrink deleted a try that had found another violation

**Found** by a model tester of the operator's tools. The try failed as `malformed-row` and the original as `stray-write`. `shrink` said "does not fail", and deleted the evidence.

**Cause.** A try had two outcomes, and each that did not fail alike was deleted.

**Fix.** A try with a finding unlike the original's keeps its folder, and `shrink` names it at its end.

**Test.** `SavedFindingsTest`.

**Cost.** Those folders take room.
