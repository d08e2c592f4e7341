# A fleet passed, and listed a fault that never ran

A model tester of fleets found it: a command was due while the first host was away. Every host took the nodes out of its reach for hit, and a host
that rejoined took what it had missed for begun.

Now a fault counts only by [the word of the host that applied it](../deeds.md), and a pass needs that word for each of the plan's faults.

Tests: `InjectorTest.aFaultThatWasMissedOrIsAnotherHostsDoesNotCount`, `LostHostIT`.
