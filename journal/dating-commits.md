# Workers date their commits, and pauses are the gaps

## The problem

No transfer committed for 36 s, `max_pause` was 20 s, and the run passed with pauses of 12 and 13 s. One commit from before the stall had been settled in the middle of it.

It was the fifth bug of a kind ([1](bugs/long-pause-passed.md), [2](bugs/time-with-no-leader.md), [3](bugs/killed-harness-in-no-pause.md), [4](bugs/whole-fleet-outage.md), [5](bugs/late-word-splits-a-pause.md)).
The leader, a new leader and two classes of the launcher each took a rising count for a new commit, and each fix had added one more rule about counts.

## How to date a commit

Nobody sees it happen. It lies between its sending and its answer.

| date it by | what splits a stall of 36 s |
|---|---|
| the answer, as a count does | a late reply, or a late settlement |
| the sending | a transfer that is sent midway, waits for a lock, and commits at the end. This was the plan, until that case was thought of |
| both: a gap runs from the last sending to the first answer for a later transfer | nothing. `SpansTest` holds it against the true times of 500 drawn histories. Chosen |

The price is that a gap is too long by up to two answers. For a store that always needs 3 s, every gap would be a pause of 6 s and the run would never end. So twice the shorter
delay of its two ends is taken off before a gap is called long. Where one slow commit makes two gaps overlap, the longer stays whole: joining them would add up two stalls that had a real commit between them.

## Whose clock

| option | verdict |
|---|---|
| Workers report ages | A status can wait in a stopped relay, and then an old commit looks new. |
| The run's time stops while no node lives, and the launcher adds the rest to the list | Workers that lived on are then ahead of the leader, and two leaders' gaps cannot be merged. |
| One real time. Each process keeps the latest that any word implies (`RunTime`) | Chosen. Word can only be old, so the maximum is safe, and there is nothing to hand over. |

A leader that has the time only from its disk orders no load until a launcher has told it, for 3 s at most. Otherwise the dead time would land after the first new commits, and part a stall from it.
A launcher's word may rest on its wall clock, so it counts only for a node that has not seen load since it started. Faults go by the time less the dead part, as before.

## What travels

Events under half a second apart merge into one span, so a worker's status has one span for commits and one for running, and never over eight of each. The clock that every node hears has the spans
of the last 15 s: under 600 bytes through a simulated night with a pause every 10 s. Before, it had up to 100 pauses with their texts. Settled pauses are a part of the facts, which travels when it changes.

## Wrong guesses

- That a gap could be settled 15 s after its end. The late settlement ended a gap of 17 s, which was settled before the longer gap that overlapped it had closed: the original bug again. A unit test found it.
- That a new leader should list no pause until it has led for 2 s. With a new leader every 3 s none ever did. Until then it now goes by the latest time that a worker has told of.

## What is left

A run whose every gap is a pause would never reach its duration, so it ends as inconclusive after ten times that and `max_pause`.
Up to 5 s of a stall are counted as load before it is known to be a pause. They are made up afterwards, or taken off at the end.
After every host of a fleet was down, the faults go by a clock that lacks that time, and so do their times in the report.
