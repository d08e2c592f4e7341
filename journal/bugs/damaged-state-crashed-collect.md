# A damaged file crashed `collect` and `history`

**Found** by a model that followed a model tester's lead. With `state/identity` or `state/wiring.json` cut short, as a broken copy leaves them, both ended with a stack trace. `collect` also called such a folder one of an earlier release.

**Cause.** Each reader parsed its file itself. The release was told by searching the text.

**Fix.** `RunFolder.read` takes the parser, and names a file that it rejects. The folder is refused and not skipped: with no identity, nothing says that it is of this run. The other hosts' folders can be collected without it.

**Test.** `DamagedFolderTest`.
