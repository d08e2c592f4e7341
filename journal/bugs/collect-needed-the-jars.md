# `collect` needed the hosts' jars

**Found by** a model tester of the operator's tools. A failed run gave exit 2 and no verdict where `store.jars` were not at the hosts' path.

**Cause.** A stored plan was checked like a new one. `clean` read an owing run's plan the same way.

**Fix.** The jars of a past run may be missing. `collect` then leaves out the adapter's labels and look-up commands.

**Test.** `StoredRunIT.collectsARunWhoseJarsAreNotHere`.
