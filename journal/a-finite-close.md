# A close that is finite, and outlives its leaders

## The problem

The close had no list of work. It added up about twenty counters, and took any change in that sum for headway. So a counter that went back and forth kept it going, and so did each new leader, whose counters began again. The only real limit was ten times `pass.max_pause`.

It showed in three ways:

- With a log group and a worker gone for good, and `max_pause` at 20 s, a close stood still for 200 s.
- On 300 machines, [each successor of a busy leader began the close again](a-busy-leader.md), with a new last heartbeat and a new snapshot.
- With the leader killed every 2 to 4 s, [a lost commit was not reported](bugs/lost-commit-outlived-its-leaders.md) until the kills stopped.

## What was chosen

One fact, `CloseWork`, holds the last heartbeat and the furthest point that any leader has reached with each item. Every check says how far it has got, by name (`WorkDone`). Progress is an item that gets further than it ever was. Every item has an end, so the close has one.

| item | its steps | its end |
|---|---|---|
| a copy's history, the joined receipts, the cleared log | windows | the last heartbeat |
| a copy's snapshots | pieces | the last heartbeat |
| outcomes, witnesses, the call to the auditors | each one | their number |
| a comparison of paths or tables | rows | the tables' size, in six rounds at most |
| a total, a statement, a check of the plan | seconds | the query's own time limit |
| searches and looks | each new result | the caps that they already had |
| a search's computing | each task of over a second | 64 |

The list ends at the first heartbeat that was named after the log's transfers and the plan's faults. If a later heartbeat has to stand in for it, as after a fork, the list does not grow.

A successor takes over:

- the last heartbeat, with its window, so that the auditors' tallies of that snapshot still serve;
- whether that heartbeat is verified, and then it checks nothing again;
- the time that was already waited for silent nodes and for wrong reads to come right, though it always gives them 1.5 and 3 s itself;
- the count of the looks at the members, of which it makes two itself;
- whether the audit was resumed after a fork;
- the passed windows, which are now saved after a finding too. After a fork it uses those before the fork.

## The deadline

The hard case is work that cannot be handed on, such as half a comparison in one transaction. To do it again is no progress, and yet a sound run must be allowed to.

| option | why not |
|---|---|
| A shorter limit on the whole close. | It ends a sound close of a large bank, and hides why the others stood still. |
| One deadline on the run's own clock. | A leader that comes back from a cut would give up at once, before it has heard what its rival did. So would a run that is resumed after an outage of all hosts. |
| Begin the list anew for each of the first few leaders. | Each of them then gets a whole `max_pause` for a close that stands still. |
| Give back the time that is spent on repeats. | Leaders that each die before they catch up would keep the close going for ever, unless they are counted too. |
| **Charge repeats to the next leader.** | Chosen. |

A leader inherits the time since the last progress. It gives up when that time, plus the time since its own last step, exceeds `max_pause`. One that keeps getting on can therefore finish a repeat of any length, and its own steps are finite. The next leader inherits all of that time, so leaders that keep dying use the deadline up. Up to 3 s of each takeover count too. Without that, leaders that lead for a quarter of the time took four times `max_pause`.

The 10 s that a failed run waits for a stopped check go by each leader's own stillness. A successor has no searches until it has read the failed window, so an inherited wait would end the close before its first search.

## What the simulation showed

With the leader killed every 5 s, we played 40 schedules with a bug and 30 with a store that went back. These are the closes that were given up:

| with | given up |
|---|---|
| the list, the last heartbeat and the waits for silent nodes | 6 |
| the saved looks and rereads, and no count begun from a heartbeat that was sent before the log closed | 2 |
| the saved resuming | 2, of which one was new |

Those two were forks, and they ended by the deadline. In one, a follower could never be read. In the other, a single look at the slots of copies with no old reads takes about as long as a leader lasted.

## Wrong guesses

- **That finished searches had to be saved one by one.** A window's search builds on what the searches before it left in memory, so a successor that skipped one would take its effects for new faults. They take well under a second, and their results are facts already. What outlasted a leader was the waiting: six looks with pauses between them, and ten seconds of rereads. A search therefore counts as progress once, and a successor repeats it.
- **That no window should be cut after the last heartbeat.** Fences, overdue transfers, late reads and a wrong total are all judged by later windows. Those windows stay, and are no progress. Only the routine snapshots stop: before the last heartbeat, whose snapshot they would delay, and in a failed run whose searches are idle.
- **That a verified heartbeat needs no second look.** A rival that knew nothing of the close can verify it without the side checks or the scan of the slots. So the list has a mark of its own for that.
- **That the wait for silent workers begins when the log closes.** A reviewer saw that a worker may then still be busy for 15 s, and that a successor would have given it only 1.5 s. The wait is now counted from when no worker was busy.

## The fixed waits of a failed run

On 300 machines, before this change, a commit was lost while a third of the harness was cut off. The cut left a log group with no quorum. The close ended 12.5 s after the cut had healed: about 3 s to seal the streams, 3.5 s to hear the witnesses, and 5 s to count.

The 60 s for which the close waits to count a loss stay. That wait ends as soon as the log and the store are back, and a shorter one would only turn exact counts into lower bounds. No commit can be proven first while a log group has no quorum, since that group may know of an earlier loss.

Two runs on 300 machines then had the finite close, and a cut of the machines' own network. At `"max"`, the run ended 19 s after the cut had healed. At 60,000 a second it was still closing after 50 s, under one leader, and was stopped:

- The bug was reported 8 s after the heal, and the count was exact 11 s later.
- A worker then had more to hand in, from 23 to 29 s after the heal, so the log was no longer final.
- All the while, the looks at the members' sides settled nothing. The close waits for six of them, with pauses of up to 4 s.

In a fleet whose log is closed, those looks now pause for 0.7 s, which saves up to 16 s. Why they settled nothing is not known. Our guess is that a member showed a heartbeat whose reply the busy leader had not taken yet, and so stayed a suspect. A look now waits 1.5 s for that reply. Neither change has run on a fleet.

## What is left

- A successor still joins the receipts again from the last window that every cell had cleared. A lost commit keeps that window where it is.
- On PostgreSQL behind links of 30 ms, with the leader killed every 4 s, a sound run was given up after 78 s. Each restarted auditor needed longer than one leader lasted to open its feed and roll a snapshot back.
- A snapshot that is one piece, as on a small bank behind slow links, has no steps. It must take less than `max_pause`.
- A close whose only fault is a gap in the history still waits `max_pause` before it says so, as nothing tells which doubts can no longer be cleared.
- The rows that a reader checks while it owes a backlog count as progress, whichever rows they are. Only the launcher's last guard bounds that.
