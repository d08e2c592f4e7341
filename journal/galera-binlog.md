# Auditing Galera through each node's binlog

**Problem.** Galera cannot read the past, and each node has its own binlog. The audit needs positions that only rise, and a history that is whole or says that it is not.

## What a position is

| option | what was seen |
|---|---|
| file and offset | A wiped node takes its donor's file numbers, so positions fall. A label would mean nothing without its node. |
| Galera's sequence number | The same everywhere, but the binlog has it (as `Xid`) only for commits that came from another node; a local one had `Xid = 8`. |
| the GTID's last part | Chosen. It is dense, so a gap shows; it survives a state transfer; `mariadb-binlog` prints it. |

The feed asks by file and offset, not by GTID, because the server would choose a file that a later one has replaced, and would want every other GTID domain too.

## Crashes

The first guess was that a recovered node takes its GTID from InnoDB. Sometimes it does: one binlog ended at 1764 and its next file began at 1402, with the same commits.
After a crash of all nodes they may be other commits, so the later file wins.

But under load the recovered GTID was `0-0-0` in 7 of 11 kills, and the node then counts on from the end of its binlog, whatever InnoDB holds. That node ended with 2,144 commits logged twice,
under new numbers. Dropping repeats by their contents would mend that, but not the reverse: a commit that InnoDB has and the binlog lacks leaves no trace in the numbers.
So numbers that run on across a crash are a break in the history. The price is a window whose commits are [checked one by one, but not counted](bugs/galera-commits-in-a-break.md).

At first the audit went on from the node's newest position. That passed a run in which `mariadb-binlog` showed a lost commit: the node was killed every 12 s, was never audited between, and
the rows were overwritten. It now bisects to the break and reads on from there; after one kill at 1,000 transfers a second the stretch was 51 commits. A node needs 12 to 14 s to be synced on a busy
machine, so the example plan leaves 25 s between kills.

One node came back numbering in domain 0. It had recovered `0-0-0` and needed no state transfer, which is what tells a node its domain. Following it across domains would make labels
that its binlog does not print, so the throwaway cluster lets a node join only once the cluster has moved on, and any other gets a plain message.

## Restarting the cluster

| option | why not |
|---|---|
| `pc.recovery` | It needs every member of the last view, so one wiped node blocks it. Not tried. |
| start all, then `pc.bootstrap` by SQL | With rsync transfers, a node takes no connection until it has joined. |
| a written `grastate.dat` on all three, to spare the first transfers | Joiners aborted with "received wrong state", since InnoDB had no position. |

So each node's script recovers its position and waits for an order, and one rule gives the orders. Three nodes start in about 9 s on a quiet machine.
A joiner whose founder was wiped in mid-join waited for ever with no open port, and so blocked the rule; such a joiner is now stopped after 5 s.

As root, rsync's daemon becomes `nobody` and every transfer failed. A replacement `rsync` on the path was not used, since the server puts its own folder first; a transfer method of our own name, which calls MariaDB's script, is.

## Partitions

Peers dial the port that a node announces, so they would go round a relay. The node therefore listens on the relay's port number at 127.0.0.2, and `socat` joins the two.

## What the seeded runs showed

**Readers starved the nodes that they waited for.** Two of 61 runs paused for over a minute after all nodes lost power. In one, the harness used 95 CPU-seconds and the nodes 11: while a node is down every reader dials it
every 40 ms, and a rejoin is hundreds of small processes. A node that is down is now dialled every 400 ms. That was not enough with four runs on five shared cores, where one of the next eight paused as long.
Load stays paused until every node is back if the first one's history has a break, so the slowest rejoin decides.

**A node closed its link and stayed up.** The operator took it for one that lacks a quorum, and waited. `wsrep_connected = OFF` tells them apart, and such a node is restarted.

**Every donor seemed to have crashed.** A crash was known by a rotation with no time, which the server makes up. But a donor rotates for real with no time, so its history was skipped at each full transfer.
The first guess, that its file just ends, came from a listing that hid events of 1970, and the fix that was built on it changed nothing. The event's "artificial" flag is the true sign.

**A stale read had false bounds.** A read carries no position, so the finding said "49 is wrong" where the commit that it lacked was 233. The leader now finds the missing receipt in the binlog.

## The harness's share of the CPU

A bare client already takes 16% of all CPU, in five round trips for each transfer, so a fifth leaves almost nothing for checking. One call for each transaction would cut that, but it is the form in which Galera
loses transactions. Pipelining the statements was only reasoned about: the server still answers each one, and after a conflict the rest would run outside the transaction unless autocommit is off.

## An hour of faults, and campaigns

With safe settings, on cores that other work kept overloaded.

| test | result |
|---|---|
| `mariadb-hour.toml`, on two cores | Passed: 348,959 transfers and 126 faults. The largest harness node stayed under 185 MB. The launcher's resident memory is **not flat**: its median rose from 315 MB early in the run to 605 MB late in it. |
| `campaign`, 50 seeds of 15 s at 200 transfers a second on 2,000 accounts; in each, a third of the harness is also killed and the leader paused | 49 passed, and one was inconclusive for too little load. None gave a false alarm. |

With `innodb_flush_log_at_trx_commit = 0` and no fault in the plan, `campaign` found lost transfers in 11 of 12 tries, after 46 to 86 s (median 54 s). The other try was stopped after 100 s.
Each had seeds of its own and 16 cores of an otherwise idle machine, two tries at a time:

```sh
ledgerwatch campaign examples/mariadb.toml --set duration=20s --set store.settings.innodb_flush_log_at_trx_commit=0 --seeds 2001..2100 --until-failure
```

`shrink` was tried on one such failure, one run at a time on overloaded cores. In 20 minutes, with `--time 10m`, it removed none of its three faults in 10 s of load; that plan failed in 3 of 3 more runs.
