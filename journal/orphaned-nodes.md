# No node outlives its launcher

## The problem

A run is 15 to 25 processes. A CI server that times a job out sends SIGKILL to the launcher, and no
shutdown hook runs. What is left holds ports and memory until someone logs in. The hard cases come
from the product's own features: a node may be stopped by SIGSTOP, may have been restarted by an
outside tool and so not be our child, or may be etcd, which knows nothing of us.

## Options

All but the last were only reasoned about.

| option | paused node | restarted from outside | etcd or mongod |
|---|---|---|---|
| each node watches the launcher's pid, or a pipe from it | no | pid only | no |
| a parent-death signal, through `setpriv` | yes | no | yes, on Linux only |
| kill the process group | yes, but someone must be alive to do it | no | yes |
| a second JVM as a watchdog | yes | yes | yes, for a JVM's memory and start-up in every run |
| a shell that waits on a pipe from the launcher, and starts a JVM only when the pipe closes | yes | yes | yes |

The last was chosen. Every start, ours or an outside tool's, goes through one line of shell that
creates `state/pids/NAME.PID` and then checks that `state/running` exists. The reaper deletes
`running` and then reads the pids, so a start that races with it is either seen or refuses. The same
files are how `nodes.json` learns the pid of a node that was restarted from outside.

JVM nodes also watch the launcher's pid, for when the reaper is killed along with it. A paused node or a
real store's member does not, and so outlived that, as this page once admitted. Now the first node to see both gone starts
the reaper again (`SpareReaper`; `RunIT.noPausedNodeOutlivesALauncherThatIsKilledWithItsReaper`). 
## The kernel as the last resort

If every node was paused, nobody was left to start it. So the parent-death signal, which had lost above, was added after all (`Tether`).

| child | signal | why |
|---|---|---|
| a node of our own, and the reaper | `CONT` | It wakes and starts the spare reaper. `KILL` would leave nobody to undo faults or unmount disks. |
| a member | `KILL` | It would not notice. With all of Ledgerwatch's processes killed at once, none was left of a throwaway PostgreSQL, Galera, etcd or MongoDB. |

The signal fires when the starting *thread* ends, so one lasting thread starts them all. A change of user clears it, so `Confinement` asks `setpriv` to keep it. `TetherTest` has both.
It is not in `nodes.json`, where it would tie a node to the tool that restarts it.

**The limit.** When every process of the run is dead, nothing can act. A fault that a command applied, a mounted disk, a paused grandchild of a member, and a PostgreSQL slot whose guard
died with its server then stay until `clean`. A temporary slot would go by itself, but also at each restart of the server, with the history that the run needs.

## Traps

- `ProcessHandle.isAlive` is true for a zombie, and an outside tool need not wait for its child. Pids
  are also reused. `Life` answers both, by the state and start time in `/proc`. A node that registers itself gives only its pid, so there the command line must mention the run's folder, with a
  closing slash, or `seed-1` would match a node of `seed-10`.
- Java reads only the first page of another process's command line, and our class path can be longer.
  So the folder is also the JVM's first argument.
- A fleet's host is started again right after a crash, and the old reaper would kill the new nodes.
  Launcher and reaper take the same file lock, and a reaper that cannot get it leaves.
- The first version treated a failure to bind as a crash, which ends the run. But a tool that kills a
  node and restarts it at once can find the port still held. The node now waits up to 3 s, and a true
  duplicate exits without ending the run.
