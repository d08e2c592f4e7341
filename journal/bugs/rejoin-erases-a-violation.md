# A refused rejoin erased a host's violation

**Found by** a model tester of fleets. A host had a violation in its report, crashed, and came back after the end. It was refused, and its report then said inconclusive, with no transfer.

## The cause

The launcher wrote a new report before it knew whether it could take part. Findings came back from the folder only once it watched the run.

## The fix

A host that comes back writes no report until it is in the run. If it gives up waiting, its report has what its folder knows.

## Test

`FleetNightsIT` compares the report before and after a refusal.
