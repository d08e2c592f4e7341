# Under Patroni, the manual did not lead to a lost commit

**Found by** a model tester who followed the manual.

**Cause.** Its `pg_waldump` command reads the member's `pg_wal`, which `pg_rewind` had written over.

**Fix.** A throwaway member now saves its WAL before a rewind, so that the run can name commits from it. The manual gives the command for that folder, and says how to save it in one's own cluster.

**Test.** `PatroniIT` reads the saved WAL from the fork on with `pg_waldump`.

**Cost.** None.
