# A borrower turned an exact commit into bounds

**Found by** a sweep of fresh seeds under the stricter oracle.

**How it showed.** A commit added a row on every copy, and shared its version with a heartbeat. The entry had only bounds, and said that the store never gave the row that value.

**Cause.** A borrower's step with no receipt, at a heartbeat, was taken for a write of its own. It sorted first, and so spoke for the members too.

**Fix.** It is no write of its own if a member lists the same there.

**Test.** `LentStepTest`. **Cost.** None.
