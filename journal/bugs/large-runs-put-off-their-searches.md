# Large runs put off the count of a loss, and the search for a split

**Found by** a model that read the manual's limits. The simulation then showed that one of them could give a wrong answer.

## A split among over 5,000,000 unverified transfers

**How it showed.** A look for a split goes through every unverified transfer, so a large run waited for a lost heartbeat, or for a copy to fall 32 heartbeats behind. With that bound set to nothing, splits of a small run were named after 9 to 15 s, in place of 0.3 to 3.8 s.
In two of twelve schedules the run ended first, and **blamed the sound majority for `lost-history`**. That did not show again in 28 schedules with the redesigned close.

**Fix.** The loss is filed within a second or two, and it already says that one member still has the lost transfer. That is now a further sign. A commit that no member has still starts no such look.
The bound moved to `AuditorRoom`, so that a test can set it.

**Test.** `LittleRoomSimulationTest.aSplitIsSoughtAtOnceAmongTooManyTransfersToList`, in which all three schedules were late before.

## A loss among over 300,000 slots

**How it showed.** Until the log had closed, only 16 streams' slots were read. If the log could not close, as without a quorum, the entry kept that count: 47 of 60 lost transfers in the simulation.

**Fix.** If the log is still open 15 s after the first finding, all slots are read and counted once. The count stays a lower bound until the log closes, as in a small run.
To count at once was rejected by reasoning: the close begins with the finding and makes the same count, and a second one would hold it up on a slow core.

**Cost.** One more reading of every member's slots, in a failed run whose log stays open. Neither change has run on a real fleet.

**Test.** `LittleRoomSimulationTest.aLossAmongManySlotsIsCountedThoughTheLogCannotClose`, which failed before.

## A lead that is still open

If the member that split off has acknowledged no transfer, and only some of the lead auditor's other writes, the simulation named the split after 15, 30 and 38 s, in small runs too. The cause was not traced. By reading, a lost probe shows only when its row is written again, 32 probes later, or when the checks pass it on every copy.
