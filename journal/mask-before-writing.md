# Output is masked before it is written

## The problem

Logs were masked [in place](bugs/secret-in-a-running-log.md). A secret was in a command's log for a moment, and for good if a process that the command had left printed it after the run.
Worse, a password that a `command` adapter printed stayed in a node's log, mode 644, until the run ended, and went to the launcher's terminal as it was.
An adapter's error message reached the report unmasked.

## Options

Only the last was built.

| option | why not |
|---|---|
| Mask in place, more often | The moment stays, and so does the terminal. |
| A pipe to the launcher | A server that `restart` leaves running gets SIGPIPE when the run ends. A member blocks once a stopped launcher has 64 KB unread. |
| A pipe, and a `cat` that drains it after the run | A stopped launcher still blocks the writer, and the `cat` stays. |
| Each node masks its own `System.err` | It misses members, commands and the JVM's crash dump. |
| A file with no name, which the launcher copies (`Spool`) | Chosen. No writer ever blocks or breaks. |

An adapter's program dies with its parent, so it has a plain pipe, masked line by line. Its errors are masked where they are read, before they can become a reason in the facts.

## Traps

- A read can end inside a secret. `Mask` holds back only an end that could begin one, so whole lines show at once.
- `echo ... >/dev/stderr` opens the file again and empties it. A reader that goes on from its old offset could then show the end of a secret. Each read repeats the last 256 bytes, and starts over if they differ.
- A node that is restarted from outside opens the file by the launcher's `/proc/PID/fd/N`. After a crash that path can be a stranger's file, so the start script looks at the link first.
- The run's secret and a cluster's keys are made after the first log is opened, and a token's file may be replaced. So the files are read at each use, and old contents stay secret.
- The JVM wrote its crash dump to a file of its own. It now goes to the node's output.

## What it costs

Output after the launcher's death is in no log, nor are the last 25 ms before a SIGKILL. What a process that lives on prints is [discarded](bugs/hidden-file-filled-the-disk.md).
The file is emptied at 8 MB, and a write that falls between the last read and that moment is lost, as when a log is set aside.

Tests: `MaskTest`, `SpoolTest`, `HungProgramTest`, `BadAdapterTest`, `SecretsIT`.
