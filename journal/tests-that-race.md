# Tests that race

## The problem

Three whole runs of CI had failed, each in other tests. A run takes 25 minutes, so one failure at a time would never have found them all.
The suite was split into five parts and run several times on ten slow machines of 8 cores. Ten tests failed:

| tests | cause | whose |
|---|---|---|
| two of a paused worker | The close was quicker than the pause; see [late replies](late-replies.md). | the product's |
| a subscriber that kept undone commits | Commits that no member has share one position, and the lowest transfer id was named, not the first commit. | the product's |
| a switchover | The history cache told one reader that history was collected, when another's feed had found that. | the product's |
| a killed backend | The test waited for a dropped slot to be made again, which only a reader that starts anew does. It also raced the launcher's election, which it now holds off. Moving it to plain servers was tried, and lost the subscriber. | the test's |
| the Go adapter | 393 transfers in 3 s, where `min_load` asked for 480. | the test's |
| etcd's progress bug | A partition of 2 s may only stall the watch, and then nothing has to catch up. | the test's |
| ten real failures | They shared one guard of 4 minutes against a hang. | the test's |
| a schedule | It counted on the six worker nodes of a large machine. | the test's |
| a clock fault | It read a growing log twice in one expression. | the test's |

Later, the test of `pg_resetwal` failed in 5 of 24 runs. In the two that were examined, the first 6 and 10 transfers that its copy of the server lacked were not counted. They had committed
just after the checkpoint began. The inferred cause is that their rows reached the disk, and showed again when the reset server gave out their transaction ids anew.
The test now holds writers off during the checkpoint. [The cause was later confirmed](bugs/postgresql-reset-brings-rows-back.md), and has a test of its own.

The guess had been that all were races in the tests. Four were faults of the product that a quick machine hides.

## Steps that race the end of a run

A dozen tests acted on a run of 3 to 25 s from outside.

| option | verdict |
|---|---|
| Longer runs | Reasoned only. Every such test gets slower, and the race stays. |
| A command that ends the load | Reasoned only. It adds to the interface for the sake of tests, and `min_load` would need another meaning. |
| The test tells the auditors that the run is closing, as a leader would | Chosen. The phase is a fact, so the product needs nothing new. The test first waits for 300 more commits. |

## What failed

Two causes were first guessed from the symptom, and both tests failed again. The killed backend's run had ended before its test, but only because the test
was waiting in vain. And seven partitions in place of one did not meet etcd's bug: a trace of the watch showed that it had never been broken. The relay
had held its bytes before the node saw the cut. The partition now outlasts the 3 s of silence after which a stream is given up.

Every light run was given `min_load = 0.1`, since a test should not ask for speed. Review showed that in a run with a planned fault, the plan's
load was also the only proof that load came back. That was taken back; the Go adapter's run and one other of 3 s ask for less.

## Three more

| test | cause | whose |
|---|---|---|
| a campaign that is taken up again | It waited for the line "running seed-1", which is printed only after 5 s. A warm seed had ended by then. Each seed now waits in its hook until the test lets it go. | the test's |
| prepared transfers of a killed worker | MySQL crashed. Heartbeats sent `XA RECOVER` once a second to find what was left prepared, and [that statement damages the server's memory](../docs/mysql-xa-recover.md). | MySQL's, and the product's for sending it |

The test of MongoDB's torn snapshot lowered its example's rate to 40, and a sum then had to fall within a commit by luck. It took 27, 53 and 120 s, and once found nothing in its 120 s of load. At 400 a second, four runs of four found the bug within 10 s of load. The example now has that rate, and the test runs the example as it is.

The first guess for the crash was the kill itself, but a plain script with 435 kills and no `XA RECOVER` did no harm.
Sending the statement only after a fence had waited would have made the crash rarer, and left it. A transaction is now named after its slot and sequence number, which its fence knows, so nothing has to be listed. The test is unchanged.
