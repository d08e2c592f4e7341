# Read means read back

## The problem

The report's "longest time unread" was the longest gap between two answers. A reader repeats old rows while it waits for a list of changes, and those answers counted. Behind a link of 400 ms, a commit that was hidden for a second was missed, though the figure was far below a second.
Three other times counted as read and were not: the first 2 s of each wait for a list, the time in which a backlog grew that was then skipped, and any 2 s of the run, which were allowed for the readers' word to arrive.

## The figure

A commit that appears just after one question for the newest position is listed by the next step, and then read back. So the bound runs from one step's question to the next step's read-back.
A sweep used to be a point in time. It now ends at one time and covers the copy up to an earlier one. The old formula for a gap, the next start less the last end, then gives this bound, so stored records still merge. A repeat covers nothing newer and drops out.

A first version let the empty step after a skip count as covering. With lists that always failed it reported 2 s where nothing had been read back for 7 s. Now nothing is covered after a skip until a commit has been read back.

## The debt

A reader cannot know that a wait will be too long until it is. These options were reasoned about, and only the last was built.

| option | verdict |
|---|---|
| Count time only once its commits are read back | A copy that is down until the load ends would never be paid for, so sound runs would be inconclusive. |
| Keep a debt in the reader's memory | It dies with the reader, and a second reader goes on counting. |
| Have a fleet's load wait for its readers of last resort | They hear a beat only every 2.5 s, so a brief fault is over before they know. |
| Count at once, and withdraw in a second shared counter | Chosen. Both counters only grow, so they merge like the others. |

A backlog that is too long to read back is withdrawn for the time since the copy last showed a commit. That is too little for a copy that falls behind slowly and then catches up at once. Dividing the backlog by the measured rate was rejected, because a reader that measured during a pause would withdraw the whole run. So the heartbeats in the backlog are counted, at half a second each.

Time was at first withdrawn for history that the copy had dropped too. A copy that was reseeded for nearly all of a run then passed, because the longer load made up more than half of the transfers. That time now only shows in the figure.

The difference of the two can fall. So the leader judges it once, as it ends the load, and the verdict does not judge it again: a copy that came back during the close would otherwise spoil a sound run that can no longer make the time up.

This catches no more faults than before. It claims less, and the load runs longer.

## A backlog as the load ends

That left a false pass. A backlog that came after the leader's one judgement was skipped, and its time was never made up.

| option | verdict |
|---|---|
| Judge the withdrawn time again in the verdict | The load ends as soon as the time is enough, so one withdrawn millisecond would make a sound run inconclusive. |
| Remember skipped stretches, and read them in the close | It meets no brief fault, since those commits were applied long before. It would only make the figure look right. |
| Stop skipping once the phase is "closing" | A backlog that is skipped just before the leader hears of it is still lost. |
| Stop skipping once the area's own count has reached the plan's duration | Chosen. The leader cannot end the load before the reader's count says so, so there is no race. |

The backlog is listed in stretches whose width is halved or doubled, and each is read back at once. One counter in the area's facts is odd while that goes on, which bars a pass and survives a change of reader.
