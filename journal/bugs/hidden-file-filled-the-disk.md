# A left process filled a file that had no name

**Found by** the model that [masked commands' output](../mask-before-writing.md), as a cost of that design.

**Cause.** A server that `restart` leaves running keeps the spool as its output, and nobody emptied that after the run.

**Fix.** Each command takes a shared lock on its output, which its children inherit. Once the launcher has gone, however it went, a shell empties the file each second until it gets that lock. A pipe to `cat` would end the server if someone ended `cat`, and a file with a name would hold unmasked secrets.

**Test.** `SpoolTest.whatALeftProcessWritesAfterTheRunTakesNoRoom`.

**Cost.** One idle shell for each log that commands write to.
