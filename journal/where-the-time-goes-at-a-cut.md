# Where the time goes outside the load, and while a third is cut off

[The earlier tables](where-the-time-goes.md) end with the release before this one.

## The questions for the first visit, written before it

The fixes since 0.6.0 changed the leader, the frames and the workers' reads, and none of them has run on a fleet. One machine cannot carry 1,500,000 transfers a second beside 99 auditors, and starts no 300 launchers at once. 300 one-core machines are the fewest that a plan sizes for that rate.

1. In the main job, and at `"max"` with 200,000,000 accounts, which steps of the opening and of the end take the time, and who waits for whom?
2. While a third of the harness and the leader are cut off at `"max"`, which stage of the audit lowers the grant, second by second?
3. What does a failed run's close wait for at that rate?
4. What do the commit nodes and the workers compute, by a profile?

## The questions for the second visit, written before it

The hosts now meet and part by word, readers have substitutes, the close is finite, and a carrier may have three questions open. Each cause was shown on one machine or in the simulation, but only the same 300 machines give the figures.

1. What is left outside the load, in the main job and at `"max"`?
2. Does the rate hold under the cut, and how long does a copy go unread?
3. What do the open questions gain by themselves, and what does a shorter queue of the workers gain?
4. With the machines' own network cut, how soon is a bug proven first, and how soon has every host ended?

## The questions for the third visit, written before it

In the second visit, the one run of 0.6.0 was quicker at `"max"` than any of the new build, and a failed run's close was slow after a real cut. Both have since had a change.

1. In turn on the same 300 machines, what do 0.6.0 and the new build take for the main job, at `"max"`, and at `"max"` under the cut?
2. With the machines' own network cut, does a failed run now end within 20 s of the cut's end, at both rates?
3. If so, does the main job hold under that cut on 1,000 machines?
