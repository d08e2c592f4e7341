# `doctor` passed adapters that then accused a sound store

**Found** by a model tester of the operator's tools. An adapter that answered in key order, cut keys or values short, or listed only a first page of changes got "The contract holds", and its run failed.

**Cause.** `doctor` wrote small numbers under low keys, read one key at a time, and listed few changes. Its rivals for a slot were all in one call.

**Fix.** It also writes rows like a run's, and reads them back by key, by scan and from the history. Rivals race in separate calls too.

**Test.** `RemoteIT.doctorFindsAnEverydayMistake` has seven mistakes, and `doctor` passed all of them before. A history that is cut after more than 128 changes would still pass `doctor`.
