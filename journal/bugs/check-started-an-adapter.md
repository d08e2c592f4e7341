# check started a user's program

**Found by** a model tester of the commands. `check` promises to start nothing.

**Cause.** A `command` adapter was started to validate the plan, and to lay out a throwaway cluster.

**Fix.** An adapter says whether it needs a program, and `check` then leaves those questions out and says so. Runs, campaigns and `doctor` still ask them early.

**Test.** `CheckIT`, for a store, a throwaway cluster and a follower.

**Cost.** `check` passes a plan that only the program would refuse.
