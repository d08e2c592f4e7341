# The card is not locked before its other hold is looked for.
/pg_advisory_xact_lock/d
