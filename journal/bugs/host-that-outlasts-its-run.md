# A host that stood still went on with a run that had ended

**Found by** the model that fixed [a run's identity](../run-identity.md), looking for more of that kind. One host of three was stopped with SIGSTOP, the run passed without it, and the prefix was cleaned.
When the host went on, its auditor took the lead, wrote to the prefix, and reported that "acknowledged commits are gone".

**Cause.** A host was asked for proof that its run was live only when its launcher started.

**Fix.** Nodes hold a `Lease` on a real store. The run's marker renews it. A missing marker cannot end it alone, since a store that has lost everything is what the run must report; then most hosts must vouch for the run.
Over a third was asked for at first, and a model tester of the fix stopped two hosts of five, which vouched for each other.
Calls wait for a renewal, and are not dropped, so a worker that wakes from a pause still keeps its last replies.

**What is left.** A request that the adapter had already taken when the host stopped may still be sent. A new host still joins over a third of the hosts, if they are left over and their nodes are up.

**Test.** `LeaseTest`.
