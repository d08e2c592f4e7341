# A fleet passed after an outage longer than `max_pause`

**Replaced** by [dating commits](../dating-commits.md), which also ends what was left here.

**Found by** a model tester of fleets. All three hosts crashed, and came back 70 s later. No transfer committed for 99 s, with a limit of 40 s, and the run passed.

## The cause

A run's time is handed from leader to leader as lengths, so it stands still while nobody leads. Each launcher's watchdog began afresh.

## The fix

A host keeps how much load it last knew of, and when by its own clock. Once it is back and has seen 4 s of load, it compares. If there was next to no load meanwhile, the rest was one pause,
and it tells the auditors if that was too long. No two machines' clocks are compared.

The first version took all time without load for one pause. A model tester of the fixes had a host come back after two short pauses, which it added up. Now it takes the time that no leader counted, and the longest pause that one did.

Comparing the run's elapsed time with the host's was rejected: a host that was away for hours would add up every short change of leader.

An outage in the last 4 s of load still passed. It is now judged when the close begins, too. The auditors may have proven the run by then, so the reason is kept among the launcher's deeds, which bar a pass on every host and in `collect`.

It was also feared that none of the last hosts to go down might come back. But load needs two log nodes of a group, and so does a pass, with their disks. One host is in both pairs, and it has its note.

The report's list of pauses does not have the time in which nobody led; the reason does.

## Test

`OutageTest`.
