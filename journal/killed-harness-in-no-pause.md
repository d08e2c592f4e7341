# A stall that began with a killed harness passed

**Found by** a model tester of the fixes. The whole harness was killed for 20 s, and a lock kept transfers from committing for 75 s. With `max_pause` at 60 s the run passed, and listed one pause of 28 s.

## The cause

A restarted auditor does not know how long nobody led. The launcher saw the whole stall, but began again when the new leader counted its first seconds as load, though nothing committed in them.

## The fix

Once load has stood for over 3 s, only a change in the count of commits ends the stall for the launcher's `Watchdog`.

## What is left

The report's list of pauses still lacks the time in which a killed harness was down. And a commit from before the stall that the log settles late looks like a new one.

## Test

`WatchdogTest.loadWithNoCommitDoesNotEndAStall`.
