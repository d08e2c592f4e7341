# Who leads the audit

## The problem

Someone has to pick versions, hand out shards and say when the run is over, and a third of the harness may vanish at any time.
A consensus group of three is broken by a random third about a quarter of the time, so leadership cannot rest on one.

## What was chosen

A leader sends a beat to every auditor five times a second. A node that hears none takes over, the better ranks first. Everything
that must last (progress, findings, doubts, the clock, the ending) is one record of facts that merges in any order, so two leaders
cost work and nothing else.

## Options, and why not

These were settled by reasoning, except where a run is named.

**The lowest rank always leads.** This was the plan. But a leader's pending windows and the damage that its searches have explained
live in memory, so every change means auditing again from the pin. A flapping first auditor would cause two changes for each flap.
Leadership is therefore sticky: a claim has a term, and a returning node follows.

That overshot. On 100 machines a worker node started a moment before the auditors, took the lead, and kept it for the whole run on
the core that it shared with its workers. Now an auditor relieves a stand-in, except during the close.

**Orders through the store.** The heartbeat could carry "run at this rate" to the workers for free. It was rejected because the
store under test would then steer its own test. Workers check in with any auditor, which passes on the last beat. No node talks to
all 400.

**Every node checks that it reaches the store, all the time.** With 100 auditors and 40 shards, asking each copy for its newest version
once a second is 16,000 messages. A node probes only when it has not heard a working leader for 0.6 s, and with one commit.

**A cut-off leader may end the run.** It sees no load and no store, so after `max_pause` it would store "inconclusive" while the
majority went on to pass. Time counts against a run only while its leader reaches the store. If nobody does, the launcher ends it.
For the same reason a node that takes over while cut off claims term 0, so that it cannot unseat a working leader when the cut heals.

**Wall clocks.** The run's clock is handed on as lengths of time. Nothing compares two machines' clocks.

## What went wrong on the way

- **A leader with no memory.** A wiped node that hears nobody begins at the opening, and would hold a bank in use against the opening
  balances: a false alarm. The first idea was an "opened" marker in the store. No marker is needed: every transfer writes a receipt, so
  the opening goes ahead only at a version with no receipts.
- **The opening pinned its version.** The logs of the first fault runs showed three to five leaders in the first 200 ms. Two openings at different versions
  would move the shared pin past the one that survived. Now only progress that is on two disks moves it.
- **A search's pin with the long lease.** A leader killed during a routine search would have held history for six minutes, filling the
  budget and pausing a healthy run. Search pins last 15 s and are renewed; the audit's own pin stands behind them.
- **A close that never stalls.** A damaged copy fails every snapshot, each failure is a search, and each search looked like headway. With the log
  down as well, the run would never have ended. The close got a limit in all, and later [a finite list of work](a-finite-close.md).
- **Three leaders at once, each reading everything.** Killing the leader at the full load on 8 cores made transfers wait up to a second,
  though none passes through it. The guesses were a cold catch-up, and log reads that block the log nodes. The logs showed two or three
  nodes taking over within 0.35 s, one of them a worker. Ranks are 0.12 s apart, but a leader's first beat left only after it had begun
  the backlog, on code that had never run there. Each knew no other auditor yet, so each read all unverified windows itself, on cores that
  had under one to spare. In nine runs the longest wait was 172 to 1,130 ms in the eight with rivals, and 72 ms in the one without. A new leader now
  reads nothing for three beats. In eight runs after that, one node took over each time, and the longest wait was 86 to 148 ms. The machine
  was shared, so the runs alternated. The price is 0.6 s more to name a fault that coincides with the change.
- **A woken leader made a name look late.** With every auditor paused for 13 s, `premature-snapshot` was once reported in 3.0 s and named in 13.7 s.
  The guess was that the stand-in had waited for something. It had not: in forced runs with a shorter pause it named the fault in about 3 s. Then the
  old leader woke and finished its own search, of a probe at an earlier version, and that finding took the entry over with its own time, in four runs of six.
  That is right for a commit, which is not named until the first one is. Wrong reads have no first version to find, so the earlier time now stays.
- **The older clock won.** Two leaders' clocks were compared by load and then by age. In the first tick of load neither has any, so a rival
  that was still opening could erase the start time, and the plan's faults, which count from it, never came. A started clock now always wins.
- **A failed check that only its leader knew of.** "The next leader reads the same windows" holds for damage that lasts, and not for a
  read that was wrong once. If the leader died, or was deposed before its search ended, the next one passed the run. Now the failure is a
  fact from the moment it is seen. It is not a doubt, which would stop the load and with it the chance to see the fault again. Differences
  from the ledger are left out, because a deposed leader's may only mean that the log was trimmed.
