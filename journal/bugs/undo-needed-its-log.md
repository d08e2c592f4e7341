# An undo was not run because its log could not be opened

**Found by** a model tester of the operator's tools, who deleted `logs/`, or the run's whole folder, while a member of its own etcd was paused. The member stayed paused, and `clean` exited 0.

**Cause.** A command was started only if its log could be opened. `clean` dropped the note of a folder that was gone, without a word.

**Fix.** Such a command now runs with its output discarded. The note names the store, so `clean` says that a fault may be left there, and exits 3.

**Left.** After SIGKILL the folder holds the only record of the faults. If it is deleted before the reaper has read it, nobody ends them (`LeftoversIT.aKilledLaunchersFaultIsEndedThoughItsFolderIsGone`).

**Tests.** `ShellTest`, and `LeftoversIT.cleanSaysOnceThatADeletedRunMayHaveLeftAFault`.
