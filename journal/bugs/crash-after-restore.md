# After one `restore`, every later crash of that node was excused

A model tester of the operator's tools aborted a member 12 s after it had come back from a restore. The run wiped it, warned that it had refused
its files, and passed. The mark "damaged" was cleared only by a refusal.

Now a node on damaged files is excused until `Probation` has seen it work. After that it is excused only if its last words blame the files,
since damage may be found late. A wipe clears the mark. A late stop that is due to the damage and does not say so is now `store-crashed`: nobody can tell it from a crash.

The first version cleared the mark with the wipe itself, and so called a true refusal on etcd a crash while the member was being replaced.
It now goes when the next life starts. A time limit alone was rejected, as a member may take long to start on a busy machine.

Test: `ActionsTest.aMemberThatHasWorkedOnItsDamagedFilesIsExcusedOnlyIfItBlamesThem`.
