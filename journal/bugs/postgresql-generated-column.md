# On release 18 a run stopped the user's subscription

**Found by** a model tester that followed the manual. The subscriber's accounts had a generated column, and every update failed. A ledger with such a column was refused and blamed.

**Cause.** Release 18 refuses updates of a table with `REPLICA IDENTITY FULL` while a publication leaves out one of its generated columns. Ours did.

**Fix.** `publish_generated_columns = stored` is only half: a virtual column, the default kind, cannot be published. And to react to a new column is too late for a subscription with `disable_on_error`. So a follower's publication publishes nothing from the start, and its history is parsed from the raw WAL. A primary's publishes stored columns, and is made anew as a silent one once a table has a virtual column.

**Test.** `Release18Test`, `CarelessPostgresIT`.

**Cost.** From release 18, an auditor receives a follower's whole WAL. A throwaway subscriber cannot follow a table with a virtual column.
