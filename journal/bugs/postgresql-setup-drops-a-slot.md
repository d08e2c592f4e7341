# A setup dropped a slot through the team's function

**Found by** the model that built [the ledger's role](../postgresql-ledger-role.md), by reading.

**Cause.** The usual login needs `REPLICATION`, and cannot put it aside. Only the setup's own text was searched for slots.

**Fix.** A setup never runs as the login. One that cannot make roles needs the role `ledgerwatch_ledger`, and the server then refuses the call, however it is spelled.

**What failed.** The first fix followed the setup's text through the functions and views that it named, and looked for nine names. A name that was built at run time got past it. To ask for the role only where others have a slot was weighed, but a setup can also make a slot, which fills the disk.
There is no way without a second role: the slot functions ask only whether the current user has `REPLICATION`, and a plain login can become no other user.

**Test.** `ReplicationRightTest`, `LedgerRoleTest`, `CarelessPostgresIT`.

**Cost.** The login of 0.4.0's manual runs no setup until a superuser has made that role, and what was granted to the login must be granted to the role.
