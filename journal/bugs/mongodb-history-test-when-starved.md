# `MongoHistoryIT` and `EtcdHistoryIT` failed on a starved machine

**Found by** a model developer, in repeated runs on overloaded machines.

**Cause.** Their faults struck at fixed times. If no transfer committed between the backup and the restore, nothing was lost, and the run rightly named no loss.
The tests' own witness, a watch or a tail of the oplog, could also begin after the member that it was to read had gone.

**Fix.** A command of the plan stands just before the fault, and the fault waits behind it. The test ends that command once its witness has seen 200 more transfers (`Gate`).
The faults and the assertions are as they were. One failure was [a bug of the throwaway set](mongodb-wiped-set-never-formed.md).
