# A wrong read's bounds ended before the read

Found by a model tester of the verdict. Without shared positions, `bad_at` was up to a heartbeat too early, and with `audit_delay` by that much.

**Cause.** The last heartbeat's floor, which is a lower bound on the present, was taken as an upper one. The lower bound was taken when the read was filed, which may be long after it was made.

**Fix.** A read of the first member has its own position. Any other is filed with no upper bound, and the leader adds the position of a heartbeat that it sent afterwards. The lower bound is noted with the suspicion.

**Test.** `WrongAnswerSimulationTest`.

**Cost.** The close may wait for two more heartbeats.
