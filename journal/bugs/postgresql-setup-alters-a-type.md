# A setup changed the user's types for good

**Found by** a model tester of ledgers. A migration renamed a label of an existing enum and dropped a domain's constraint. Real rows read differently after `clean`. `setval`, `INHERITS`, `ATTACH PARTITION`, comments, roles and settings went through too. A second model tester showed that `clean` then dropped an attached partition with 100 real rows.

**Cause.** The setup ran with the login's rights, and was then compared against a list of catalogs and lock modes. The list had holes, and no comparison undoes `setval`.

**Fix.** It runs as a role that owns nothing else: see [the design](../postgresql-ledger-role.md). `clean` refuses while a setup's table is a part of someone else's.

**Test.** `LedgerRoleTest`, and `CarelessPostgresIT` on releases 15 and 18.

**Cost.** A login that owns other objects and may not make roles needs a role made for it. A setup can no longer make roles or untrusted extensions.
