# A dropped commit has no version where replies give none

Recorded in the project's own tests: `lost-acked-commit` with own positions gets bounds, and no commit.

No observer can do better. The reply has no position, and no copy's rows or history ever have the transfer. Take two runs in which the store drops it just before
another worker's commit, and just after. Every reply, read and listing is the same in both, and the version that it would have had is not.
A hole in one copy's numbers is no evidence, as own positions need not be dense. If any copy did apply it, that copy's history names it.

The finding names the transfer. `FleetSchedule` now demands that, with bounds that hold the true place and no commit.
