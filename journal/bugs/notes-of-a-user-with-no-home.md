# `clean` said that nothing was left, and left a member paused

**Found** by a model tester of the operator's tools, as a service account whose home was only in `HOME`.

**Cause.** The notes of owed undos followed the password file, and a failed write was only logged. The fault was applied all the same.

**Fix.** The notes follow `HOME`. A fault is applied only once its note is on disk, and a plan that needs notes is refused if their folder cannot be written. A damaged note crashed every `clean`; it is now named, and `clean` does the rest and exits 3.

**Test.** `OwedUndosIT`.
