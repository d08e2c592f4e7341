# Tidying a copy of a run deleted data at the original's path

**Found** by a model tester of the operator's tools. It copied a night whose machine had died during a seed with a `power-loss` fault, and ran `clean` on the copy. The members' folders at the old path were replaced by the dead run's files, even under a live run.

**Cause.** The run noted each disk's mount point as an absolute link. Detaching mounted the copy's image there, and deleted what was beneath.

**Fix.** The link is relative, and an absolute one from an earlier release is read as a place in the folder that holds it. A mount point that leads out of the folder is refused, and so is one on which another disk is mounted. The same mistake was in four more places. An undo command got the stored process id and data folder of a node. The reaper took a process for its own if the process's path only ended like the folder's, or if it had got a stored id later. A live process's shared memory for its clock was deleted by a stored id. And a moved run left its disks mounted. `clean` also refuses a copy of a live run's folder, whose faults it would end early.

**Test.** `CopiedFolderTest`, `NotedFaultsTest` and `OwedUndosIT`. The shared memory and the moved disks have no test of their own.

**Cost.** None.
