# A host that missed one night joined the next

**Found** by a model tester of fleets. Under the manual's systemd unit the host waited for ever, and last night's folder got tonight's pass.

**Cause.** A folder has no identity until it has joined, so it takes any run of its plan. Each restart renewed its wait, and it held the ports against tonight's launcher.

**Fix.** `Arrival` notes when a folder first waited, and a restart gets only what is left. A launcher with a new folder notes that in the user's state, and one that still waits in its place gives way.
The same time mends a second bug: `collect` dated such a folder by a file's time, and refused a night that was fetched with `cp -r`.

**Rejected.** Comparing the folders' names, which may differ from host to host.

**Test.** `LateHostIT`.
