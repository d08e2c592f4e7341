# A member that kept restarting was never verified

**Found by** a model that read the known issues.

**How it showed.** A member that restarted before it had served its whole backlog made no headway, however much it served in each life.

**Cause.** Heartbeats were always sought from the last one found up to the copy's newest position, in one request.

**Fix.** Each request that fails halves the span, down to 1,024 positions, and each answer doubles it. A part with no heartbeat is widened at once, since some stores' positions are far apart.

**Test.** `BacklogTest`.

**Cost.** A few more small requests after a copy returns.
