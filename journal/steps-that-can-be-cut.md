# Steps on a host that can be cut anywhere

## The problem

A model tester found 15 bugs in the built-in faults. Most had one of three causes. The script knew a member by its port. A step that was interrupted left a state that no undo knew. And a fault counted, for its planned time, once its command had returned.

## A step that is cut off

All options were weighed by reading, and only the chosen ones were built.

| option | verdict |
|---|---|
| Run each step in a session of its own, or ignore signals in it. | It stops Ctrl-C, but not a `timeout`, SIGKILL or the loss of a container. Only `start` does this, for the server's sake. |
| Undo a step that was cut. | A wipe cannot be undone. |
| Note the step first, and let whoever takes the lock next finish it. | Chosen. The launcher's undo, the watcher and `clean` all enter through the same function. |

The lock is `flock` on a descriptor that a step's children inherit. So the next step waits for an orphaned `find` or `nft`, and a helper can keep the lock until it has written down its own process. That closed the gap between starting a helper and noting it.

A stored path alone must not decide a deletion. A wipe is finished only if the stopped member still lives, or no file in the folder is newer than the note. An operator may have restored a backup there in the meantime.

The script was one file of 529 lines. It is now one file for each job, joined by the launcher.

## Keeping a wiped member down

| option | verdict |
|---|---|
| Stop the supervisor. | It may be the host's first process, or on another machine. |
| Rename the folder first. | It may be a mount point. |
| Delete while the member is stopped, and kill it afterwards. | Chosen. A stopped process writes nothing, and no supervisor restarts it. |

## Which calls are the member's

A rule can match a socket's user, but not its process.

| option | verdict |
|---|---|
| The ports of its open connections. | The old way. A member that is cut off has none to its manager. |
| Move the member into a control group of ours. | It would take the member from systemd. |
| Hold back each first packet of its user until its process is known. | Exact, but it delays other programs' connections by a second. |
| Every call of its user, if that user runs nothing else on the network. Otherwise its ports, learned each second. | Chosen. With a shared user, a call that opens and closes between two looks still gets through. |

## The time of a fault

The step's return is too late a date, since a cut waits for its first dropped packet. The clocks of two machines need not agree. So the host prints for how long the fault has been in force, and the launcher subtracts that from its own clock.

A lapse could merely shorten the fault in the report. But the plan asked for a longer fault than the store was given, so a lapse also bars a pass.
