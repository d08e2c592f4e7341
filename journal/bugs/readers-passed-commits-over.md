# Readers that were behind passed commits over

It was a known issue, from a model that had worked on the readers. A run passed though its readers had stood still or skipped history, and the report said nothing of the skips.

**Cause.** A pass needed answers for only a quarter of the load, and any answer counted, also a repeat beside a list that was seconds late. Load was cut by half at most, and then given back. One count stood both for "slow" and for "skipping", so one slow reader in a hundred also cut a whole fleet's load.

**Fix.** Each area counts the time in which a reader asked and kept up, and owes nine tenths of the load, less 5 s. Skipping has a count of its own, which cuts the load down to a sixteenth, and is named in the report. Slowness alone cuts it only if over a twentieth of the areas report it. Counting every step of over a second as skipping made a sound run behind a link of 400 ms last 15 s longer, so a step may take eight small calls. The test that had been expected to fail asked for a finding from a second in which every node was stopped, and of which no trace is left. No reader can give that, so it was replaced by one which requires that the time is made up. Making every such second inconclusive was rejected: a third of the harness may be paused.

**Test.** `ReadersTest`, `ReadingTest`, `ReadPaceTest`, `FleetReadPaceTest`.

**Cost.** On starved cores the load can be lower, and last up to `max_pause` longer.
