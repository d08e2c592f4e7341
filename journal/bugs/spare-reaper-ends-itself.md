# A spare reaper gave up, and left a paused node

**Found by** `RunIT.noPausedNodeOutlivesALauncherThatIsKilledWithItsReaper`, which failed once in CI.

**Cause.** The reaper kills each node with its descendants. A spare one is the child of the node that started it, and a JVM can take longer to halt than another to start.
The reaper then came to itself, which Java refuses with an exception, and the later nodes were left. That this is what CI met is inferred: its logs were not kept.

**Fix.** The reaper leaves itself out of the descendants too. A node also knows the reaper by its command line, since its process id can be given out again within the second.

**Test.** `ReaperTest.aSpareReaperEndsEvenTheNodeThatStartedIt`, which fails every time without the fix.
