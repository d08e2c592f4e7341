# The reaper crashed if the run's folder was deleted

**Found by** a model tester of the operator's tools, who did as a CI server does on a cancel: SIGKILL, then `rm -rf`. A throwaway Galera cluster and a paused node stayed.

**Cause.** The reaper knew the processes only by the files in `state/pids`.

**Fix.** Each process holds its file open, and `/proc` shows that after the file is gone. The reaper ends those whose file no longer exists, which spares a new run in a folder of the same name.
A model tester of the fixes found that an old launcher, as it ended, still reaped such a run. It now looks whose folder it is.

The old run still wrote to that path, and was once seen to replace the new run's report. [It no longer gets the chance](../ownership-outside-the-folder.md).

**Tests.** `ReaperTest`.
