# Ctrl-C left a member frozen, or had it started on half of its files

- **Found by** a model tester of the built-in faults.
- **What happened.** An interrupt between a kill's SIGSTOP and its SIGKILL left the member stopped for good, and `clean` exited 0. One during a wipe had PostgreSQL started on 4,100 files.
- **Cause.** `restart` took a stopped member for one that was back. Nothing noted that a wipe had begun. A helper was noted only after it had been started. `clean` asked a host only if a note on its own machine said so.
- **Fix.** Every step first finishes a kill or a wipe that was begun. A helper keeps its step's lock until it has noted its own process. `clean` asks every host. [The design](../steps-that-can-be-cut.md) has more.
- **Test.** In `HostStepsIT`, `each_step_is_cut_at_each_act` failed before. It kills each fault, and each undo, before every act that changes the host. `a_wipe_that_was_cut_spares_files_that_came_later` guards the finishing of a wipe.
- **Cost.** `clean` now needs every host of the plan, and exits 3 if one is out of reach.
