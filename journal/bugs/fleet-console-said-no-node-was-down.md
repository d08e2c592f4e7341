# A fleet's console said "0 nodes down" while a third of its machines were cut off

- **Found by** a model that ran 300 machines, and cut 84 of them off.
- **Cause.** A launcher sees only its own processes, but its console spoke as if for the whole run.
- **Fix.** A fleet's console says how many nodes are down on this host. Under load it also says how many worker nodes the leader does not hear, which the report already had. Nothing counts the other hosts' auditors, log nodes or storage nodes.
- **Test.** `LiveViewsTest.aFleetsHostSpeaksOnlyForItsOwnNodesAndTellsOfWorkersThatTheLeaderDoesNotHear`.
- **Cost.** None.
