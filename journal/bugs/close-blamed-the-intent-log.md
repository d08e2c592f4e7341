# A failed run ended "waited for the intent log", and the log was sound

**Found by** a model tester of the record, in two runs. A model tester of PostgreSQL had seen the same words after losses; that case was not staged again.

**How it showed.** Beside a right finding, the run had `closing-incomplete`. "The intent log" is what the close says when it knows of nothing else, and it hid two causes.

**A worker was still reading back.** On a copy with no past of its own, a worker looks for each commit for 15 s. If the copy has lost one and the load has stopped, that takes the whole time. A failed run waited only 10 s for its witnesses. It showed in 4 of 5 runs of the reference store with `old_reads = false` and a follower that skips a commit.

Once the log is closed, the close now waits 20 s at least for a node that is still at work, and each node that finishes counts as headway. If it gives up on a worker, it says so.

**After a fork, a copy could not be read.** The whole store went back, and so did a follower that is not atomic. It is read by its lender's positions, which were gone, so its slots were waited for in vain. Without a fork that wait ends with no further reason, as the finding lists the copy as not examined. With one there is no last heartbeat, which was taken for a log that had not been counted. Both now end alike if the log is final.

That follower stays "not examined" on purpose. An atomic copy is read as it is in such a case. One that may replay rows can show an old receipt beside a new heartbeat, so such a read would prove nothing.

**Wrong guess.** Hundreds of transfers were in doubt in those runs, so slow fences were suspected. The log had closed within a second.

**Test.** In `ClosingTest`, `aFailedRunOutwaitsAWorkerThatReadsALostCommitBack`, `aWorkerThatNeverFinishesIsNamed` and `afterAForkACopyThatCannotBeReadIsNoFaultOfTheLog` failed before. Both runs now end with the finding alone.

**Cost.** Such a failed run ends about 5 s later.
