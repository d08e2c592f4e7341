# A report lacked the last counts of its ingredients and errors

- **Found by** a model's review of the design, which looked for the causes of tests that fail now and then.
- **What happened.** An ingredient that first worked in a run's last moments was reported as never having worked.
- **Cause.** A node saved its counts every 250 ms, and not when it stopped. The launcher also read them while the nodes were still running.
- **Fix.** A node saves its counts as it stops, and the launcher reads them once all have stopped. That costs one small file for each node.
- **Test.** `NodeCountsTest` fails without the save at the stop.
