# Reading PostgreSQL's history

A replication slot has one reader at a time, and only that reader can move it. But the audit's leader moves the pin, another auditor
reads the history, and a search or a new leader reads it again from the pin.

| option | why not |
|---|---|
| Stream from the run's slot, and end the last reader's backend | The leader cannot move a slot that is in use, and each look at an old window costs the head its place. |
| `pg_logical_slot_peek_binary_changes` | Each call decodes from the slot's restart point, which trails by up to 15 s. |
| Temporary slots only | They cannot leak, but they die with their auditor, and every harness fault would leave a gap. |

None of the three was built. Chosen: the run's slot only marks the pin, and each reader streams from a temporary copy of it
(`pg_copy_logical_replication_slot`). Readers never meet, and a paused one loses its copy after 10 s.

The feed reads the protocol's messages itself. A keepalive says how far the server has decoded, and that is the only proof that a stretch
without commits is complete. Where `synchronous_standby_names` has a `*` it confirms nothing, or it would count as a standby.

## A wrong guess: the usual cache would do

The kit kept 200,000 changes for each feed. With 2,000,000 accounts and 15,000 transfers a second, a snapshot of the primary was read some
seconds after its heartbeat, and so needed changes that had left the cache. A new feed first decoded the 430 MB of the fill, which took longer than a read
waits. The retry opened another: more than 20 feeds in 80 s, and the run was inconclusive. Now one feed keeps 30 s, in up to a quarter of the heap, and the same run passes.
The slot is also moved twice each time, because one move takes its restart point only one step beyond where the slot stood before.

## A slot that outlives a killed run

A slot keeps WAL until the disk is full, and nothing of a killed run is left to drop it. A warning about `max_slot_wal_keep_size` is no fix, and
`idle_replication_slot_timeout` is the server's setting and new in 18. So a run leaves a `DO` loop in the server, which drops the slot 20 s after the run's last
session. The server does not notice that a busy session's client has gone, so the loop needs no client. It ends with a restart of the server; the next feed starts it again.

## Batches

`executeBatch` would make a batch one transaction, and the driver cannot pipeline separate ones. So a procedure loops and commits. An error ends the call
without saying how many had committed, and an exception block cannot catch one that comes at `COMMIT`. So a failed condition is no error but a `ROLLBACK`, and
above read committed, where every conflict is an error, a batch is one transaction.

`wait_for = "batch"` is not the default, though it acknowledges nothing sooner: it shows commits to other sessions before a standby has them, which a team's own code would not.

## A slow copy ran up a debt of snapshots

The first hour with 2,000,000 accounts ended inconclusive after 25 minutes, on an overloaded machine. One standby was verified 6 minutes behind the others, and an auditor
held 1 GB of captures. A snapshot was marked whenever some copy owed none, and every copy had to take every one. So a copy that was down for a minute owed 30 scans, each rolled further
back and so slower than the last.

| option | why, or why not |
|---|---|
| Mark a snapshot only when no copy owes one | A copy that is down would stop the checks on the others. |
| Let each copy take only its latest | Copies are compared, and progress is verified, only at a heartbeat where all have one. They might never meet. |
| One common snapshot at a time, and of the others only the latest | Chosen. Without old reads, the snapshots that are skipped would all have read the same rows. |

The first snapshot after a gap is common too, since only the other copies can vouch for it.

In a profile at 15,000 commits a second, 104 of an auditor's 146 samples were in the scan, taking a snapshot's rows one message at a time. A page now comes as two arrays. That saves the server little: 0.28 CPU seconds
for a million rows, against 0.32.

## The feed is the likely ceiling

Before that change, 15 s at top speed on 32 quiet cores committed 60,111 a second and verified 23,676. Skipping snapshots did not bring the full load within reach: three runs of 40 s at top speed had not ended after 115 s, and no profile of them was kept. At 30,000 commits a second the subscriber's WAL sender,
which serves only the audit, used a whole core, and load paused for 4.9 s of 30. A sender makes a system call for each of a transfer's five messages. The SQL decoding functions avoid that, but start
from the slot's restart point at every call, so they need a restart point noted for each call. That has not been built.
