# A leader that is too busy to close

## The problem

On 300 one-core machines at about 1,400,000 transfers a second, a third of the harness and the lead auditor were cut off, and a commit was lost. [The close did not end](where-the-time-goes.md#with-a-third-of-the-harness-and-the-lead-auditor-cut-off): each leader fell behind and was replaced, and its successor began again. At 60,000 a second the same close took 100 s.

## How it was found

The first change was a line in the leader's log, every 3 s after a takeover and during the close. It says what the close waits for, how far each stage has got, the longest time between two ticks, and the size of each kind of fact.

26 real processes on four cores then showed the same collapse: nine auditors, a plan of 500,000 a second, and the leader on a third of a core from the finding on. That close had not ended after 100 s, and most auditors had led by then. The run folders were in memory.
The simulation had shown nothing, because its backlog is a few seconds and its rings are short.

| seen | cause | change |
|---|---|---|
| The facts had 270 KB of first lists. | They only travel upwards, so no digest covered them. Every candidate sent the leader all of its own once a second, and they grow with the backlog. | A reply names the slices that it has given, and the leader says them back. No lists are added after a failed check. |
| 80% of the leader's samples were in one hash map, on its network thread. | The look for a split put every slot of three members into a `HashMap`, in one pass each. Slot keys collide there. The pulse needs that thread, so the leader fell silent. | An open table with a mixing hash, filled page by page. |
| On the fleet, the leader listed 277,000 settlements. | Every status went through all of them, ten times a second at the close. Each tick did so again for those whose replies were missing. | A closure is summed up once, when it changes. |
| At 60,000 a second, the close waited 54 s for "the looks at the members' sides" alone. | Members are read at different moments, so one showed an earlier heartbeat than most. That made it a suspect, its whole unverified history was read, and the look settled nothing. The close waits for six looks. | A suspect with nothing of its own is dropped if it has since applied a later acknowledged heartbeat. |
| The first report took 8.4 s. | The ledger check finds a lost commit, and a successor must first go through the backlog. A worker knows sooner, but said only that some slot was behind. | The worker names the transfer, and the leader reads that stream's slots. |

These are the simulation's figures without each change, from `BusyLeaderSimulationTest`:

| change | without it | the test's limit, which holds with it |
|---|---|---|
| Saying the slices back | The leader merges 71 KB of facts a second after 4 s of backlog, and 364 KB after 30 s. | 30% more |
| The worker's hint | Named after 20.5 and 26.6 s. | 15 s |
| Dropping a late member | The close ends 37 s after the name. | 15 s |

**A wrong guess:** the 250 KB on the fleet were taken for the tallies of passed windows. Those were 24 KB.

## What 300 machines showed then

That build had all of the above but the late member. A leader also got 4 s more for each change of the lead during the close.

| run | result |
|---|---|
| with the bug | Reported after 8.5 s, named after 12.1 s, and proven first. The run ended, but its close took 126 s and four leaders. |
| sound | Inconclusive. More than ten leaders began from the same heartbeat, and a deputy ran out of heap. |

So the hint did not make the first report sooner there. Why was not traced. The leaders' stacks and logs gave the next causes, which were mended together.

| seen | cause | change |
|---|---|---|
| 165 of 576 stacks were signing or parsing what came in, most of it deputies' reports. | A report lists where each settled transfer was shown, as JSON, and repeats that until an order says that it has arrived. The later the leader was, the more repeats it got. | The list takes about four bytes a transfer, and is unpacked only when a loss needs it. |
| Nothing was cleared for 65 s. | 228,820 fences had to go to the leader and back, 4,096 at a time for each cell. Each successor began that again. | The deputy reads its own fences, once a later heartbeat is acknowledged. The leader looks only for those that the deputy has missed. |
| Nearly every takeover was for "no prompt heartbeat". | A heartbeat takes three turns of the leader's loop, and turns took 1 to 6 s. | In a large run the leader's claim allows for six times its own lateness, up to 10 s. |
| A deputy ran out of heap. | The likely cause is that it kept a join for each of seven leaders. A new join takes in all outcomes at once, at about 70 bytes each. | A deputy keeps two joins of a cell. In a large run the load pauses when the unverified transfers would take 256 bytes each of the deputies' heaps. |
| A new deputy stood at one window for over 10 s. | In a profile on four cores, it went through all later outcomes for each inherited window, in search of overdue ones. | None can be overdue at a heartbeat that came before the first poll. |

## What 300 machines showed with those mended

Each is one run, at `"max"` with 200,000,000 accounts and the same cut.

| run | result |
|---|---|
| sound | It passed, with one successor, and the close took 4 s. The readers of single rows held the load to 600,000 a second, and it ran for 117 s in place of 60. |
| with the bug | Reported after 6.2 s, named after 14.4 s, and proven first. The close took 84 s and two leaders. |

Two more changes followed from the second run's logs. No stacks were kept of it, so both causes are likely and not proven.

| seen | likely cause | change |
|---|---|---|
| The first count of the loss outlasted its limit. Then hundreds of calls were repeated to auditors that seemed silent, and no heartbeat committed for 9 s. | The leader took in the text of every slot of three members. | An auditor parses the slots, and sends a few bytes for each. |
| One look took the 8 s from the report to the name. | It is four small reads in a row, and each waited for the auditor's tallying threads, behind the successor's backlog. | An answer of under 256 KB is made at once. |

The changed schedules of the simulation also showed an older fault. After a loss, a borrower's history can put a lost transfer at the version of a lost heartbeat, which is below the first version that the loss names. The sound borrower then got an entry. An exhibit of a lost transfer on a borrower now counts as an effect of the loss.

## What lost

| option | why not |
|---|---|
| Hand on the ledger check beyond the last window that every cell has cleared. | The saved state says only which transfers were shown. A receipt whose outcome is still open would never be held against it. |
| Let a successor adopt its predecessor's joins. | It would have to trust receipts from readings that it has not tallied. A pass would rest on a node that was just given up. |
| Have the deputies count a loss, so that no slots go to the leader. | Not tried. Sending a few bytes for each slot was the smaller change. |

## What is left

- A successor keeps the progress, the passed windows, the findings and the auditors' tallies. It joins the receipts again from the last window that every cell had cleared, and a log group with no quorum holds that back.
- The simulation still charges nothing for rows.
- The proof, the other facts and the allowance for being busy have [changed since](what-grows-on-the-leader.md).
