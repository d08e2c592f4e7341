# A lie that is told to a paused worker is reported only when it wakes

A model tester paused both worker nodes while the reply to a `lost-acked-commit` was on its way. The finding came after 35 s, a moment after they woke.

No observer can do better. The lie is the reply alone, and it waits unread in the socket of a stopped process. The store has no trace of the commit, and the log has an intent with no outcome.
A run in which the store refused that transfer differs only in those unread bytes, so a finding before they are read would accuse that store too.
Sending every commit through a second process moves the question to a pause of that one. Waking the worker is possible only where the launcher paused it, and would undo the plan's fault.

What can be done is done: [the reply is read](../late-replies.md) when the worker wakes, and a planned pause is ended at the close.

`PausedWorkerSimulationTest` shows it, and is expected to fail. Its finding is right, and comes 0.25 s after a pause of 35 s.
