# The Go example listed changes without their earlier values

- **Found by** continuous integration, on busy cores.
- **What happened.** `RemoteIT.theGoExamplePassesOnEtcd` ended inconclusive on a sound etcd 3.4.23: "primary first listed other changes between its positions 420 and 465 than the audit later found to be right."
- **Cause.** The example took each change's `before` from the watch's `prev_kv`. etcd's `recvLoop`, in `v3rpc/watch.go`, starts a watch first and notes that option afterwards. If it is held up in between, `sendLoop` sends the events that were already found without their earlier values, and with no error. The example opened a watch for every list, so it met that race, and listed updates as inserts. The harness was right to bar the pass.
- **How we know.** The run had kept neither list, so we started etcd on its data, on two cores, and asked the old program for the same eight changes from 200 threads. Of 35,365 replies, one had `null` for all eight earlier values. The others were right, and none lacked a change.
- **What we got wrong.** We first suspected a list that ended early, by a notice of progress or by the clock. But the example ends a list only at an event, and a watch that runs out of time gives an error.
- **Fix.** The example reads each earlier value at the revision before its change, which fails aloud if it cannot be done. The Java adapter already read its earlier values, and the Python example has no watch.
- **Test.** `TestEarlierValuesDoNotDependOnTheWatch` in the example's `history_test.go`, which `RemoteIT` runs, has a gateway that always loses that race. It failed before.
- **Cost.** One more request for each 128 changes.
