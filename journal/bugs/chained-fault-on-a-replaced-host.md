# A fault with `after` lasted all night on a replaced first host

**Found by** a model tester of the operator's tools. A pause of 10 s lasted until the run closed, and the sound store was `not-ready`.

**Cause.** A host that rejoins ends the faults that the schedule gives it again. One with `after` has no time in the plan, so it was marked as done instead, even while it was in force. With the old disk, the restart ends all leftovers first, which hid this.

**Fix.** Such a fault takes its time from the record of its start, and then goes the way of any other.

**Test.** `WaitingFaultsTest` and `InjectorTest`.
