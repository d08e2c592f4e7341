# Figures that claimed too much

Recorded in the project's own journal and manual.

**Mended.** A report that named commit 7,338 counted 8,010 transfers as verified. Only `verified_through` was withdrawn when a late reply or a loss convicted what had passed. The count now goes with it.
`LossSchedule` requires that no more are verified than the store still has. `checked_through` says how far the checks got, whatever they found, and stays.

**Open.** If the volumes of a log group and of its writers all go back, nothing shows it, and a loss is called exact and is too low. `UnseenRollbackTest` shows that, and is expected to fail.
`history` can list a lost commit as aborted where its reply was destroyed. The longest time unread and the load time can be too high. There was no time for these.
