# A stall that began with a killed harness passed

**Replaced** by [dating commits](../dating-commits.md), which also ends what was left here.

**Found by** a model tester of the fixes. The whole harness was killed for 20 s, and a lock kept transfers from committing for 75 s. With `max_pause` at 60 s the run passed, and listed one pause of 28 s.

## The cause

A restarted auditor does not know how long nobody led. The launcher saw the whole stall, but began again when the new leader counted its first seconds as load, though nothing committed in them.

## The fix

Once load has stood for over 3 s, only a change in the count of commits ends the stall for the launcher's `Watchdog`.

Another model tester broke that: replies that had waited in a stopped worker's sockets, or a commit that the log settled late, looked like new commits and split the stall in two.
So the launcher now follows each time without a leader as an `Outage`. It lasts until the log counts more commits than it had committed and open transfers once the harness was back,
which late word alone cannot bring about. All pauses until then are one.

Doing so for every pause was rejected. The proof takes about a second of load, so pauses with short bursts of real load between them would add up.

## What is left

A model tester of the fixes began a second fault 3.5 s after the harness had woken. Transfers had committed, but no leader had counted them twice, so two short pauses ended the run as one
(`OutageTest.soDoCommitsThatOnlyOneCountShows`). `Watchdog` had done so before, and `Outage` adds to it. The fix stays, as the false pass was worse.

The report's list of pauses still lacks the time in which a killed harness was down, and may show one stall as two. An attempt had each auditor keep on disk when it last heard a leader.
That put the nodes' start into the run's clock, and faults that fell due meanwhile were skipped, so it was dropped.

## Test

`WatchdogTest.loadWithNoCommitDoesNotEndAStall` and `OutageTest.onlyTheCommitOfANewTransferPartsAnOutageFromTheNextPause`.
`LongPauseSimulationTest.timeInWhichEveryNodeWasDeadIsListed` shows what is left.
