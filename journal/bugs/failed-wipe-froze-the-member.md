# A wipe that could not empty the folder left the member stopped for good

- **Found by** a model tester of the fixes to the built-in faults.
- **What happened.** A member had its log on a second disk, mounted inside its folder. `wipe` failed on the mount point, and so did `restart`, the watcher and `clean`. The member stayed stopped, and the watcher went on deleting whatever was put into the folder.
- **Cause.** The fix for [the race with a supervisor](wipe-raced-the-supervisor.md) put the deletion before the kill, and any error of the deletion ended the step.
- **Fix.** A wipe must delete every file, but may leave an empty folder. If a file stays, the member is killed all the same, the deletion is not tried again, and only the fault fails.
- **Rejected.** Another deletion after the kill could hit a member that a supervisor has just started.
- **Test.** In `HostStepsIT`, `a_wipe_empties_a_disk_that_is_mounted_in_the_folder` and `a_wipe_that_fails_leaves_no_member_stopped` failed before.
- **Cost.** After a wipe that failed, the member starts on the files that could not be deleted.
