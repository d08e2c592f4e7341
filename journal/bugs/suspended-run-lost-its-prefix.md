# `clean` freed the prefix of a suspended run

**Found by** a model tester of the operator's tools. A run was stopped as by Ctrl-Z, `clean` freed its prefix, and a second run began. The first woke and wrote on, so a sound store failed with `invented-commit`.

**Cause.** `clean` took a run with no heartbeats for dead. Only a fleet's nodes ask the store whether the prefix is still theirs.

**Fix.** A run on one machine now keeps its note in the user's state folder for as long as it holds the prefix. `clean` finds the launcher's lock by that, and refuses.
A model tester of the fixes deleted the folder, and the lock with it. So the note names the launcher's process too.

A `clean` by another user, or on another machine, has no such note. So [every run now marks its prefix](../ownership-outside-the-folder.md).

**Test.** `LeftoversIT.cleanLeavesThePrefixToARunThatIsOnlySuspended` and `soDoesAnotherUsersClean`.
