# A copy mended its past before the audit read it

Found by a model tester of the core. A replica lacked a transfer for 3 s, in rows and history, and then filled it in at its old version. With a paused lead auditor or `audit_delay`, the run passed.

**Cause.** Readers left a commit that was wrong in history to the audit, which lists history again. Nothing compared the two lists, and a skipped commit does not even look wrong to a reader.

**Fix.** Readers fingerprint what they list from heartbeat to heartbeat, while the copy's tokens stay the same. The audit compares that with its own tallies, and a difference bars a pass. Listing everything a third time after the audit was rejected, as the pin has moved by then.

**Test.** `MendedPastSimulationTest`.

**Cost.** Readers hash each change, and ask for the tokens at each heartbeat.

## Shared copies, and copies with no tokens

A model that reviewed the fix found that both still passed. Only the reader of a whole copy saw heartbeats, and only tokens vouched for a list.

Each area now tallies its own part, and asks for the heartbeats' positions beside its steps, so that it waits for no other shard. `ListAudit` adds the parts up.
A stretch that no token vouches for is listed again as soon as its heartbeat shows. The first list stands if the copy answered with no break and took nothing of it back; otherwise the second does.
Always listing twice would have been simpler, but doubles the cost, and misses a mend between the two lists.

Tokens come from every shard, so a fleet's readers list twice instead, and tell of eight windows at once. A stretch is compared only if every area has listed it.

**Test.** `MendedPastSimulationTest.norCanItHoweverTheCopyIsRead`, `ListTalliesTest`.

**Cost.** With no `life` token, and in a fleet, readers list history twice.
