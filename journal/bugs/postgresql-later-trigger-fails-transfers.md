# A trigger that was added in mid-run made an outage

**Found by** a model that read the fix for `pg_repack`. An audit trigger made each of a setup's transfers fail, and that counted against the store.

**Cause.** The guard exempted only the schema of the trigger's function. And a worker took every refusal for the store's.

**Fix.** Locks do not say who wrote. So while another's `SECURITY DEFINER` trigger is there, the guard counts only tables that the setup names. A trigger without that runs as the ledger's role, and the server rightly refuses its write. The adapters mark such a transfer as confined, which is no outage; the time still counts as a pause.

**Test.** Two in `LedgerRoleTest`, and `WorkerHealthTest`.

**Cost.** While such a trigger is there, the guard misses a table whose name the ledger builds at run time.
