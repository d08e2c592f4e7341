# One result for a run, and a draw that asks what a run would take

## A run's result

**The problem.** A run leaves three records of a finding, in this order: a node's synced facts, the report, and the evidence file. `collect` read the first. A campaign read the other two, and its `status` only the campaign's own lines. A kill between two of the writes made the commands disagree, and `--resume` deleted a run that `collect` called a failure.

| option | why it was taken or left |
|---|---|
| Sync the report as soon as a finding is known. | The launcher learns of a finding only at its next poll, so the window stays. |
| Run `collect` on each unfinished folder. | It needs a folder to write to, which `status` and `trend` must not make. |
| Build the report in memory from the facts, and write it only for the folder's owner. | Taken, as `SavedRun`. A report that ended as a pass or a failure is final, so most folders cost one read. |

**A wrong guess.** The first plan was to have the launcher read the disks once more as it ends. It already did. Only a launcher that never got that far leaves the gap.

## The draw

**The problem.** The draw had its own list of what a plan cannot bear, and `run` had another. Each new feature was added to one of them.

The draw now puts each candidate through the checks of `run`. Those that may start the server's program are made only for an ingredient that changes a key of the plan. For plain plans of the five stores, the lists of what can be drawn are the same as before: 186 on PostgreSQL, 140 on MySQL, 138 on MariaDB, 70 on MongoDB and 41 on etcd.

No check can tell whether a team's ledger is right at another isolation level. So with a setup the draw goes by a list of what is harmless, the skew and the server's tuning, and not by a list of what is harmful. A new setting is then left out until someone has thought about it, unless it only tunes the server.
