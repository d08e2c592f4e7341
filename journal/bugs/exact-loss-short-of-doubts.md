# A loss left out the commits whose replies were still due

**Found by** a model tester. With lost replies and a restore, 1,153 transfers were called exact where 1,158 were planted. Another run named the first answered commit as "proven first", and a MySQL loss was once named one GTID late.

**Cause.** A transfer commits, the store goes back, and only then is the transfer fenced. The log has it as aborted. Every search for the start of a loss skipped aborted transfers, also where a history had listed them. That would explain the MySQL case, which was not staged again.

**Fix.** `UnansweredLosses`.

- A fenced transfer that a history listed is part of the loss. If it comes first, it is the commit that is named. The figures are then lower bounds.
- If no history was read, a fenced transfer may have come first, unless it was sent after the first acknowledged one or settled before it. The order of its stream's records shows that, and so does a heartbeat whose reply has a later position. While one is left, the commit is named but not proven first, and `good_through` is the heartbeat that survived.

**What no observer could know.** Take a transfer whose reply never came, and whose commit was lost before any read. The store, the log and every node end just as if its request had been dropped. So the figures count what the store vouched for, and the manual says so.

**Rejected.** To call every loss beside a fenced transfer inexact. Nearly every real crash fences some, so no count would be exact, though it is true of all that was acknowledged.

**Test.** `UnansweredLossSimulationTest`. `LossSchedule` now takes "proven first" and `good_through` to speak of every lost transfer, answered or not.

**Cost.** One more question to the log, once the loss is counted.
