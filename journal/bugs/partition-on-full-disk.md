# A partition that never happened was reported as applied

A model tester of disks found it. Nodes read the partitions from a file. With the disk full the launcher could not write that, tried again in
silence, and counted the fault all the same.

Now the file is written before the fault is counted, and a failure to write it is `fault-failed`, at the start and at the end of a fault.

Test: `InjectorTest.aPartitionThatTheNodesCannotBeToldOfIsNoFault`.
