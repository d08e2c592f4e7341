# A stream that never opened cost a loss its commit

**Found by** a sweep of seeds under the stricter oracle.

**How it showed.** A log node died as the run began. A later loss had only bounds and "at least", though the log had every reply. The oracle had excused that after any fault of the harness.

**Cause.** A worker's claim of a stream failed, but reached the log. Nobody ever vouched for that empty stream, so it might have had more replies.

**Fix.** The worker hands in that it got none. Such a word counts only for a stream with no intents.

**Test.** `LossSchedule`, seed 27, in `RunSimulationTest`.

**Cost.** One hand-in for each failed claim, one at a time on each node.
