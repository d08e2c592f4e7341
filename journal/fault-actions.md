# Power loss and the other faults that need the machine's help

SIGKILL leaves the page cache whole, so a store that never syncs survives it. The faults that lose money need more, and
each must touch only the run's own nodes.

## Power loss

| option | why not |
|---|---|
| Copy a mounted image after the kill, and start on the copy | It worked in a prototype. But the kernel may write back during the copy, so the copy need not be a state that a crash could leave, and its cost grows with the data. Not built |
| LazyFS | It downloads libraries as it builds. Not tried |
| A preloaded library that tracks writes | etcd is Go, and makes its system calls directly. Not tried |
| **ext4's shutdown call on a loop image** | Built. File system test suites use it for the same purpose, and it is instant |

The call stops whichever file system holds the folder, which could be the machine's own. So the program that sends it first shows,
on the same open handle, that the device is a loop backed by our image. `xfs_io` can send the call but has no such check, which is why it is a few lines of Perl.

What a node had handed to the loop device but not flushed survives, so the fault is a little kinder than a real disk cache.

A worker trusts its unsynced file of replies only under the same boot id and change time. A simulated outage changes no boot id, so it touches every file.

A private mount namespace would clean up after itself, but the launcher and the user must see the files. So the reaper that ends
orphaned nodes also copies each disk to a plain folder and unmounts it. A test that killed the launcher and deleted the run's folder at once left one
mount behind, because the reaper's list of disks went with the folder. The reaper now also asks the kernel for loops whose deleted image was in that folder.

## Slow disks and clocks

A cgroup can throttle a device, but it changes the machine's hierarchy, and differs between its two versions. Freezing the file system
syncs it, which would spoil a later power loss. Neither was built. `strace` delays syncs of a running process, and leaves nothing when it dies.

Time namespaces shift only the monotonic clocks, so `clock` uses libfaketime. Go programs bypass it, and a fault that silently did nothing would be
a false pass, so the launcher looks for Go's build marker in the program and refuses. We expected MongoDB to work, but 8.3.7 never starts:
tcmalloc calls `poll` as it initialises, the library looks that up with `dlsym`, and `dlsym` allocates. A copy of the library without `poll` hung there all the same. It is refused by a marker too. The library leaves two files in `/dev/shm` for each
killed process; they are removed with its registration.

## Who is hit

A draw used to be seeded by the fault's place in the list, so removing one fault moved the others to other nodes, and a failing plan could not be cut down.
It is now seeded by the fault's time, action and target. A plan of the first release therefore hits other nodes than it did. Both could not be had: a fault
alone in its plan would have to keep the draw of the first place in every plan, and then all faults on one target would hit the same nodes.

Each node has its own thread for faults. The nodes of one fault die together, and a member that waits a minute to rejoin holds up nothing else.
