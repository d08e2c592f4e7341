# The archive did not start under a path with a colon

**Found by** a model tester of the operator's tools.

**How it showed.** The start script said that it needs Java 17.

**Cause.** Java cuts a class path at each colon, and has no way to escape one.

**Fix.** The script links such a folder into its cache, and loads from the link. A descriptor under `/proc` was dropped, since the reaper must start JVMs after the launcher has died. The bundled adapters are found through the link too, since PostgreSQL's starts a JVM of its own.

**Test.** `.ci/check-package` runs a plan from such a folder.

**Cost.** None.
