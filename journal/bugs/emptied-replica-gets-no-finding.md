# An emptied replica gets no finding

**Found** by a model tester of the fixes. A MariaDB replica restarted with no accounts and no markers, and applied on up to the source's GTID. The run ended `closing-incomplete`, as it does in 0.4.0. With its markers kept, it fails rightly.

**Likely cause.** The audit waits for a heartbeat row that never comes back.

**Open.** No fix has been tried, and it has no test.
