
With all three members emptied, the run was inconclusive though every transfer was gone. The new primary took a heartbeat, which waited for a standby. A standby is cloned with the slots,
and making a slot waits for every open commit. Now the run's role cannot log in to a new database until it has its slots, and standbys that have data follow a new primary before any slot is made.

The failover plans first left 1 s between killing the standbys and killing the primary. On a busy machine the second kill came after the standbys were back, nothing was lost, and two plans passed. They now leave 4 s or more, and 2 s before the restart.
