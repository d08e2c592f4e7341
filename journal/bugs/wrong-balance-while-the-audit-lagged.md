# No balance was judged while the audit lagged by over 20 s

Found by a model tester of the core. With `audit_delay = "30s"`, a copy with no old reads gave a balance that was 1,000,000 too high, and the run passed.

**Cause.** A read is held against all windows that were unverified when it was made. Only 80 verified ones were kept, so with a longer lag the first was always gone.

**Fix.** Windows are kept from the one that was verified 80 heartbeats before the progress.

**Test.** `ReadAuditTest.aBalanceIsJudgedHoweverFarTheAuditLags`.

**Cost.** The leader holds the watched accounts' balances for as much longer as the audit lags.
