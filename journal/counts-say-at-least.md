# A count says "at least" where no disk can know

Two known issues gave a loss a wrong figure. The verdict was right in both.

## Volumes that went back together

**Problem.** The log's volumes, a worker's volume and the store were restored from one backup. The worker's old file of replies then vouched
for the end of its stream, and the report said "exactly 3" where 8 transfers were gone. The same disks would be left if all those nodes had
been killed at the moment of the backup. So the count cannot be known, but the word "exact" was a bug.

| option | outcome |
|---|---|
| Let no file of replies vouch for anything | Not built. An inexact count also loses the proven first commit, after every power loss of the harness. |
| Ask the log nodes whether they have restarted, when the loss is counted | Not built. A restart hours after the stream was closed would spoil the count, and a retired stream would escape it. |
| Write into the stream's closure whether two nodes had run since they last heard its writer | Chosen. It is one bit in a number that the format already had. |

The bit makes only the figures lower bounds (`mayEndLater`). The start of the loss is still named. A worker that is killed alone still gets an
exact count, because the log nodes have run throughout. The bit counts for the rest of the run, which claims less than might be known.

The first rule asked for two nodes that the writer had confirmed. A stream that never got a record is confirmed by nobody, so 3 of 80 simulated
losses became "at least" with no restart at all. A node that has run since the log began now counts as a witness too. The simulation's oracle
wanted an exact count after every log node and worker had crashed together. That is the very case that cannot be known. It now wants the whole
count, and allows the words "at least" only after a log node has restarted.

The first run of the mended test still failed. The test's own rig rebuilt the answer from five fields, and so dropped the new one.

## A backup of a run with the same streams

**Problem.** Each run draws its first epoch, so about one restore in 20,000 brings back slots with this run's keys. Their receipts seemed to
keep this run's transfers, and a loss of everything was counted as 0.

| option | outcome |
|---|---|
| Count a receipt only if this run's seed draws it | Not built. A fence belongs to no seed, and a worker writes over a slot that seems to be ahead. |
| After another run's heartbeat, ignore all slots | Not built. The other 19,999 restores would lose their exact count and commit. |
| After another run's heartbeat, ask whether the slots claim to keep a verified transfer | Chosen. Only then are they ignored. The finding counts the verified transfers, as a lower bound, and gives bounds for the commit. |

The heartbeat already told the two runs apart, and that knowledge was thrown away. It is now a field of the chain's term.

## The live count after a change of leader

A new leader reads a log group's closures in pages of 100,000. It took the first page for the whole group, gave the rest of the inherited
count to "groups not yet heard", and then added each later page on top. After 100,000 settlements the live count was a quarter too high.
A group now adds to the count only once it has been read whole.
