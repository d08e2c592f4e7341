# `full-disk` filled a container's root

- **Found by** a model tester of the built-in faults.
- **What happened.** The root was an overlay on the same disk as the member's volume. It became full, and a fault of 5 s lasted over a minute.
- **Cause.** The guard compared device numbers, and the undo had to write a note before it freed anything.
- **Fix.** The guard also compares the free room, which is equal on an overlay, a subvolume or a dataset of the same disk, and it looks at `/run` too. The undo writes nothing until the room is back.
- **Test.** In `HostStepsIT`, `a_disk_that_the_root_shares_is_not_filled` failed before. No btrfs or ZFS was tried.
- **Cost.** None.
