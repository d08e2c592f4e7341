# A restore ran after its backup had failed, or right behind a slow one

A model tester of the operator's tools found both on a PostgreSQL cluster of its own. After a failed `backup`, `restore` deleted the member's data
with nothing to put back. After a `backup` of 8 s, the restore went back by under a second, and the report said "back 5s", at a time when nothing happened.

The injector never looked at how the backup had turned out, and took each fault's time from when it was queued.

Now a restore needs a copy that this launcher has seen succeed on that node, and waits for it. A fault's time is taken when its own command starts,
and its `for` counts from there. A copy that takes under half of `back` does not move the fault, so that faults planned together stay together.

Tests: `InjectorTest.nothingIsRestoredFromABackupThatFailed` and the two after it.
