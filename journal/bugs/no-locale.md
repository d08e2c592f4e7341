# With no locale, a folder with an accent could not be used

**Found by** a model tester of the operator's tools, in an environment like cron's. The command ended in a stack trace.

**Cause.** Java encodes file names in the locale's character set, which is then ASCII. `file.encoding` has no bearing on that.

**Fix.** Both start scripts set `LC_ALL=C.UTF-8` when the character set is ASCII. Nodes and commands inherit it.

**Test.** `.ci/check-package` writes a plan in such a folder.
