# A sound run was inconclusive if a copy's total came before the last heartbeat's reply

**Found** by a model fixer, when the control of another fix failed on starved cores: "The total that replica-2 itself gives could not be checked after the load."

**Cause.** A copy can show the last heartbeat before the lead auditor hears that it has committed. `TotalWatch` saved such a sum as one from before the close, but remembered its heartbeat. When the close then owed a sum at that heartbeat, the watch thought that it had one, and never asked again.

**Fix.** A sum's heartbeat is remembered only once the close owes one.

**Test.** `OwnTotalSimulationTest`, with replies that come half a second late. Both of its schedules were inconclusive before.

**Cost.** In that case, one more sum.
