# Behind a slow link, the audit of PostgreSQL fell further and further behind

**Found** in [a trial of slow links](../one-controller.md#postgresql-behind-250-ms), whose close was stopped after minutes.

**How it showed.** With every link slowed by 250 ms, no window was verified in 150 s of the close. The auditors' logs were full of "no history thread is free" and "no primary-position thread is free".

**Cause.** Each question was several queries, one after another, and the threads that asked them had more callers than they could serve. A call that had waited too long for a thread failed. That failed the whole rolled-back snapshot, which needs about twenty such calls in a row, and it began again.

**Fix.** The queries of one question go in one round trip (`Query`), and callers share a position or a token that has not been asked for yet (`SharedQuestion`). A feed also counts the time to its next look at the slots from the last answer, so that slow looks leave time for reading.

| question | round trips before | after |
|---|---|---|
| a read of the history | 8 | 1 |
| a copy's position | 2 | 1 |
| its tokens | 5 | 2 |
| opening a snapshot on the primary | 4 | 2 |

**Test.** `RoundTripsTest` counts the requests that cross a link.

**Cost.** None that we know of. The same queries are asked, and each still has a snapshot of its own.
