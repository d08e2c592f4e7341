# Late word of an earlier commit splits one stall in two

**Replaced** by [dating commits](../dating-commits.md), which also ends what was left here.

**Found by** a model tester of the fixes. A lock kept every transfer out for 50 s, and the whole harness was stopped for the first 20 s of that. With `max_pause` at 35 s the run passed, with pauses of 24 and 20 s.

By reading: commits from just before the stop are counted only after it, and `RunClock.sawCommits` takes them for commits between the pauses. A fix would count only transfers that were sent after the pause began.

Test: `LongPauseSimulationTest.norDoesAReplyThatComesMidway`.
