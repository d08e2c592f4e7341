# Readers that were behind passed commits over

It was a known issue, from a model that had worked on the readers. A run passed though its readers had stood still or skipped history, and the report said nothing of the skips.

**Cause.** A pass needed answers for only a quarter of the load, and any answer counted, also a repeat beside a list that was seconds late. Load was cut by half at most, and then given back. One count stood both for "slow" and for "skipping", so one slow reader in a hundred also cut a whole fleet's load.

**Fix.** Each area counts the time in which a reader asked and kept up, and owes nine tenths of the load, less 5 s. Skipping has a count of its own, which cuts the load down to a sixteenth, and is named in the report. Slowness alone cuts it only if over a twentieth of the areas report it. Counting every step of over a second as skipping made a sound run behind a link of 400 ms last 15 s longer, so a step may take eight small calls. The test that had been expected to fail asked for a finding from a second in which every node was stopped, and of which no trace is left. No reader can give that, so it was replaced by one which requires that the time is made up. Making every such second inconclusive was rejected: a third of the harness may be paused.

**Test.** `ReadersTest`, `ReadingTest`, `ReadPaceTest`, `FleetReadPaceTest`.

**Cost.** On starved cores the load can be lower, and last up to `max_pause` longer.

## The load waits

A model that reviewed the fix called the tenth and the 5 s a false pass: the harness chose to commit what nobody would read. A reader that was 2 s late also skipped to the newest position, and so seemed to keep up.

- A late reader goes on from where any reader got to, and lists nothing while it has no room to read it back.
- A reader that the load has left half a second behind says so in the facts (`CallsToWait`), and workers start no round meanwhile. Nor does one that no node answers. They keep earning credit, so a short wait costs no load. Cutting the rate alone takes seconds, and stops at what `min_load` needs.
- All of `duration` is owed, less 2 s for the readers' word. Owing those too would lengthen every run.

**What no observer could know.** The old test stopped every node for 1.1 s, and hid a commit for the first second of that. No process of the harness ran while the fault lasted, and afterwards rows and history are those of a sound store. So its assertion is back only for a fault that outlasts the stop.

**Still open.** A fleet's readers of last resort hear of an area only every 3 s, and cannot tell dead readers from a dead copy, so the load does not wait for them. And a list is cut at 262,144 changes or 3 s of load. Going on from the cut was rejected on paper: the store sends the whole rest each time, and the reader is blind to new commits meanwhile.

Two more ways were weighed on paper, and not built. A candidate could be told of an area every 400 ms, or the leader could pause for an area whose eight readers are down. Either needs over a second to notice, so a brief fault is still missed, and the first has a fleet's busiest nodes hear from every area. And the 2 s could be owed whenever some gap is known. That makes up the time, but catches nothing that the gap hid, and a load that is ended early could never pay it.

**Test.** `ReadersTest.aHiddenCommitIsCaughtThough…`, `WorkerLinkTest`, `WorkersTest`.
