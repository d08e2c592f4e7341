# A small history budget stopped a run for good

Found by a model tester of the core, with 1 MB at 8,000 transfers a second and no fault. Load pauses at 80% of the budget, but a moment
late. The storage nodes reached 100% and stopped applying. The audit moves its pin only after a later heartbeat, which they never applied.

The budget was both the signal to pause and the hard limit, and the room between the two shrank with it. A node now stops 64 MB beyond
the budget, or at its share of the heap. Where the heap is the limit, the room is still a fifth of that share.

Test: `StorageNodeTest.appliesWhatWasCommittedBeforeLoadCouldPause`.
