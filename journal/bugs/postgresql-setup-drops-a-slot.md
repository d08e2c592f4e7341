# A setup dropped a slot through the team's function

**Found by** the model that built [the ledger's role](../postgresql-ledger-role.md), by reading.

**Cause.** The usual login needs `REPLICATION`, and cannot put it aside. Only the setup's own text was searched for slots.

**Fix.** `NamedCode` follows the text through every function and view that it names. If that reaches a function which changes slots, the setup needs a role of its own. A name that is built at run time is not seen. Only to demand the role of everyone would close that, and it would refuse every setup that follows the manual.

**Test.** `ReplicationRightTest`.

**Cost.** None that shows.
