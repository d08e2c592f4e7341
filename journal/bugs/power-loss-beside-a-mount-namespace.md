# A loss of power failed beside another mount namespace

**Found by** a model developer of the MariaDB adapter. Every `power-loss` of two long runs failed with "another process is using" the folder.

## The cause

A mount namespace that is made while a run goes on, as for a service or a container, gets a copy of each mount. That keeps the file system, and so its loop device, after we have unmounted it.
Another program on that machine was making such namespaces. With `unshare --mount` beside it the script failed in the same way; that this was the cause in those two runs is inferred.
A first guess, a leftover of Galera's state transfer, did not reproduce.

## The fix

After unmounting, the script removes the mount point and makes it again. Linux then detaches the copies.

## Test

`ActionsTest.powerIsLostThoughAnotherProgramHasACopyOfTheMount`.
