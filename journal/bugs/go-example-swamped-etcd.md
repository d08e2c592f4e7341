# The Go example swamped a starved etcd with watches

- **Found by** a model developer, who repeated `RemoteIT.theGoExamplePassesOnEtcd` on two cores that other runs and builds shared.
- **What happened.** The ninth round never reached its number of commits. The audit was 100 s behind, the load had stood still for 66 s, and about 60 calls for history were failing every second.
- **Cause.** Each call of `changes` opened a watch, and so a TLS connection, and etcd began to send everything from there to the present. The workers' balances are looked for in history, by many calls side by side. Once those took over 2 s, each threw its work away and was tried again, so etcd never caught up.
- **Fix.** The example keeps one watch of each member, with at least its last 262,144 changes, as the Java adapter does. It drops them when the watch ends, since the member may have another past then. Only a call for earlier changes gets a watch of its own. A call that runs out of time gives what the watch has reached.
- **A second way to stand still.** A later round, beside another test on those two cores, never got through its opening. Each page of a scan took over the example's own 2 s, and was asked for again at the same size. Pages now shrink after one that came too late, and grow again while they come quickly. A read of a named member also waits 4 s, since no other member can answer it.
- **Test.** `TestOneWatchServesAllCallsButThoseForEarlierChanges`, in the example's `history_test.go`, counts the watches of six calls. The old code opened one for each. `TestPagesShrinkUntilTheyComeInTime` has a server that never gives a large page.
- **Cost.** The example is about 160 lines longer, and keeps some tens of megabytes for each member.
