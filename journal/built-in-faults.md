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

## A slow link

The kernel that the tests ran on has no `netem`: `tc qdisc add dev lo root netem` in a new namespace answers "Specified qdisc kind is unknown". It lacks nft's `queue` too.

| option | verdict |
|---|---|
| `netem` | It could not be tested. It also replaces the device's queueing discipline, which cannot always be put back as it was. |
| `tbf` or `htb` | They limit a rate, and add no fixed delay. |
| A relay, with `dnat` | It would catch only new connections. |
| iptables' `NFQUEUE`, set with `iptables` | The rule would go into a table that the team shares. |
| The same target in our own table, set through netlink by the program that also releases the packets | Chosen. It is 90 lines of Perl with no module, and it fails open. |

With a delay of 300 ms on a namespace's loopback, a refused connection took 596 ms. The first version lost packets as the fault ended: the program let go of a SYN, the answer was queued at once, and went when the program exited. The rule is now removed first.
The first campaign with it was inconclusive. The launcher waits for a member to answer before it kills it, and one behind 400 ms each way answered too late. That was also why a member on a full disk could not be killed. Under any such fault, the host now confirms the kill.

## No shifted clock

A time namespace shifts only the monotonic clocks. `libfaketime` must be loaded as the server starts, and a team's `start` is usually `systemctl`, which passes no variable on. The host's own clock is shared with every other program, and in a container with every other member. So no way confines a shifted clock to one member.

## The ring

A ring of majorities needs four members. With three, each member's two neighbours are everybody, and every throwaway cluster had three. etcd and MongoDB, which elect by majority, now take `members = 5`.

Commands used to run one at a time, and each built-in cut waits for its first dropped packet. The first member's cut could so have ended before the last one's began. Built-in commands now run at once on all hosts. Two PostgreSQL standbys exchange nothing, so a cut between them drops no packet. That is now a note in the report, where it had been a fault that failed.

| cluster of five | observer | ring | bridge | flapping |
|---|---|---|---|---|
| throwaway etcd | each member's own metrics of active peers and received bytes | the five diagonals, both ways | three of the member's four links | bytes stop and start about each second |
| etcd, through `ip netns exec` | a connection from each host to each other, as the member's user | the same | the same | the member's links come and go |
| Patroni, through ssh | the same | the same | the same | not observed |

## A launcher that is gone

Twelve faults were in force at once on five etcd members: each kind of cut, loss, delay, a pause, a kill and a full disk. Every process of the run was then killed. After 41 s the rules, processes, queues, disks and `/run` were as before, and so were a stranger's table and a stranger's stopped process. With five Patroni members behind ssh, the launcher was cut off instead, and the same took 39 s. That lab has no disk to fill.

## An independent test

A model that had written none of this followed the manual in the lab, on four overloaded cores. Its observer opened a connection five times a second from each namespace to each member, as the member's user, and read the processes' states and the disks' room.

| what ran | verdict | faults on a member, each compared with the observer |
|---|---|---|
| Patroni through ssh, seeds 1 to 8 | 8 pass | 23 |
| the same, asynchronous | seeds 1 to 6 pass; seed 7 loses 2,283 acknowledged transfers | not observed |
| etcd through `ip netns exec`, seeds 1 to 8 | 8 pass | 35 |
| five etcd members: every shape, overlapping cuts and delays, kills on full disks | pass | 25 |
| five Patroni members: the same, with no disk | pass | 20 |

Each of the 103 had an effect, and no connection went unanswered outside a fault's own links and time. The observer cannot tell the two directions of a partition apart. Delays of 150, 300 and 400 ms made a connection take 0.30, 0.60 and 0.80 to 0.82 s. The two campaigns that pass ran before the fixes below. A first start of both was given up after seed 1 had passed, because the machine's disk was saturated.

On throwaway etcd and MongoDB with five members, the kernel's counts of received bytes showed a ring's ten silent links, a bridge's six, an isolation's eight, and the flapping. An earlier try with etcd, on starved cores and with one auditor, ended as `not-ready`. Rolling upgrades passed from PostgreSQL 18.0 to 18.6, and in a campaign from etcd 3.4.16 to 3.4.23.

With 11 or 12 faults in force, the hosts were as before 16 s after the launcher alone was killed, 42 s after all of the run's processes were, and 48 s after ssh was cut. A stranger's table, queueing discipline, and running and stopped processes were untouched.

| what it found | cause | now |
|---|---|---|
| On a busy host, a dead launcher's faults stayed for ever. | The watcher ended if its name was not written down within its first second. | It ends only if another is named, or its folder is gone. |
| A link as `data` defeated `corrupt`, and misled the guard of the root file system. | `find` and `stat` looked at the link. | They follow it. |
| A prefix that led to another member's host passed `doctor`. | The member was known by its port alone. | A host that has another member's address, and not its own, is refused. Asking for its own address would refuse every published port. |
| A full disk failed on a member that was down. | The guard asked for an open file. | The probe before the load is trusted then. |
| A full disk of 10 s lasted 38 s. | A kill ended inside it, and waited for an etcd that could not start. | The end of the full disk starts the member. |

One weakness is left. A fault's time counts from the call of the prefix. A step takes 0.35 to 0.43 s on idle cores, but on the starved ones a fault took effect up to 14 s after its time. Two flapping links of 5 s were therefore cut only once. Counting from the effect would mend that, but it changes the timing of every plan with commands, and was not tried. It was [built later](steps-that-can-be-cut.md), for the built-in faults.
