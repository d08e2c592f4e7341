# Built-in faults on a team's hosts

## The problem

A team had to write up to 22 commands to have every fault on its own cluster, and undo each safely. Our own example for Patroni needed a script of 70 lines, and its blackhole routes outlived a launcher that died together with its reaper.

## Where the faults enter

| option | verdict |
|---|---|
| A third kind of victim, beside processes and commands | Not built. The record of what is owed, the reaper and `clean` would each have needed a second path. |
| An agent on each host | Not built. It must be installed, and it opens a port. |
| Each built-in fault is an ordinary command of the plan, made when the plan is read | Chosen. No code that applies, owes or undoes a fault had to learn of it. |

ssh has a shell read its arguments again, and `docker exec` does not, so no quoting of arguments suits both. The script and all its settings travel on the standard input.

## Which processes are the member

| option | verdict |
|---|---|
| Every process of the server's user | It finds Patroni, but also a pooler, an administrator's client and a second cluster. |
| The server's control group | Exact under systemd. A server that was started by hand shares its group with the login that applies the fault. |
| The listener and its descendants, with further ports named in the plan | Chosen. `doctor` prints what that finds. |

## The timer

A timer of the fault's own length is wrong for a fault with no end, for one that waits for an election, and for two that overlap. A lease is right for all three. One watcher for each member ends everything once the lease runs out, and a lease belongs to one run, so the next run cannot keep a dead run's faults alive.

The file that fills a disk is deleted as soon as it is opened. Its room comes back when its process ends, also if the host restarts.

## The folder that may be wiped

The first guard accepted a folder if it was the working folder of one of the member's processes. Its test then had its own folder wiped, because the lab had started etcd from there. A server inherits its working folder and its output, so neither counts now. The member must have opened a file there itself, and its user must own everything in the folder.

## Left out

The kernel that the tests ran on has no `netem`, so a slow link could not be tested and is not built in. A clock cannot be shifted for a running server alone.

A ring of majorities needs four members. With three, each member's two neighbours are everybody.
