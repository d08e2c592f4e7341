# A start at the plan's rate, where the machines can carry it

## The problem

- With `audit_delay = "40s"` the full load ran at an eighth: the ceiling rose only with what the audit had got through, which is nothing for 40 s.
- 1,000 machines took 20 s to reach 60,000 a second, with their auditors a tenth busy.
- About 1 in 100 simulated overloads had a backlog of over 5 s.

## The start

The first rate was an eighth of the lesser of the plan's rate and the machines' best. But the risk is in the machines alone: `"max"` already started at an eighth of their best. Now every plan starts there, or at its own rate if that is less.

That was not enough. A fleet's audit is a second or two away, which looks like a queue that may be forming, and then the rate was held to 1.3 times what had been proven, from 1,000 up.
It is no longer held below the first rate for that, until a real queue has brought the ceiling lower. The figures are from `RampTest`, a flow model with an audit that stands still for its first 2 s.

| for a cold start | result |
|---|---|
| Take each stage to carry the first rate, until it has been measured for 3 s | 44,000 of 60,000 in the sixth second. And 4 of 48 simulated overloads failed, with backlogs up to 9 s. |
| Allow 3 s more lag at first, only where the plan is within the first rate | 60,000 throughout. Kept. |
| The same for every new leader | A backlog of 6.9 s where the audit had lost half its capacity. Dropped: a successor is excused what it inherits anyway. |

A successor used to start from the last rate that was granted, which is often a brake for the very trouble that unseated the leader. Now a plan that was being met goes on at its rate.

## The delay

Nothing can be measured during it, so a plan that names a rate which the machines could carry is believed. If the audit cannot carry it, the run was going to miss `min_load` anyway.
A cut reaches the audit only after the delay, so a queue of an eighth of that is left to drain.

Starting with no delay, and sliding into it once the rate was proven, was rejected: a bug of the first seconds would be found early, and that is not what the plan asked to rehearse.

## The long backlogs

The known seed was of the bottleneck that answers in batches, 24 seeds of which are the sample here. The longest backlog was 6.5 s.

| guess | longest |
|---|---|
| The peak is too high, as windows end together; and the queue is measured just after a batch, at its least | 6.6 s, and three seeds over 5 s. Both were taken out. |
| The first overload is forgotten. It showed only as a stall, which left no wariness, so the rate then leapt to 2.4 times the capacity | 5.6 s |
| It was also taken for a cold start, as soon as 1.3 times an early, low reading had been carried. Now the audit must carry the load that made the queue | 4.3 s. Kept, with the one before. |

That was not all. Of 74 fresh seeds of every bottleneck, one had a backlog of 7 s, and one dipped to 183. The first guess had been right for another bottleneck: four windows
that are read side by side end together, and the peak of one second showed 1,365 where the capacity is 600. The ceiling now goes by a rate that is taken over twice the stage's lag.
The same 74 then had 3.9 s at most, and no dip. That slowed the return after a stall (76% of the plan in the 14th second), so a plan that has been met still goes by the peak.

On 500 machines the plan's rate was reached in the third second. In one run of two the cold audit then lagged 12 s, and the load was held near zero for 3 s.

## Readers

A reader that fell behind took thin slices after three slow steps, and left commits out after 2 s, at any load. Now it says so in its count, the leader cuts the load by 30% twice, and the reader waits 8 s for that.
On four cores at `"max"`, one run each: before, 28,200 a second, commits left out on three copies, and up to 1.8 s unread; after, 29,300, none left out, and 0.7 s. Both still took slices.
That run was held at half its rate for 13 s by readers that were only cold, so a reader now speaks up after a second, and late word at the least share counts whether or not it comes in a row.

On 32 cores one run of three at `"max"` then had a sixth of the usual rate, held by this stage. The likely cause is a cut from the load of the first seconds, so none is made while the load still rises.

Cutting without a limit was rejected: a slow feed looks the same, and a sound run would end as `too-little-load`. So a cut that does not help is given back for two minutes, and readers get only half of the load that a pass does not need.
