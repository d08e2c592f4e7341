# `wipe` deleted the files of a running member

- **Found by** a model tester of the built-in faults.
- **What happened.** A supervisor had etcd back before its folder was emptied. The member ran on deleted files, and the run passed.
- **Cause.** The member was killed first, and nothing kept it down.
- **Fix.** The files are destroyed while the member is stopped, and it is killed afterwards. A supervisor sees nothing until then. If a watchdog replaces the member meanwhile, the wipe stops that one too and begins again. A folder in which another server writes is now refused.
- **Test.** In `HostStepsIT`, `a_supervisor_finds_the_folder_empty` and `a_folder_in_which_another_server_writes_is_not_wiped` failed before.
- **Cost.** For as long as the deletion takes, clients meet a silent member in place of a closed port.
