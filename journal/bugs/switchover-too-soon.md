# A switchover that came too soon made a sound run inconclusive

Found by a model tester on a Patroni cluster: 2 of a campaign's 6 runs. For 10 to 20 s after a fault Patroni has no synchronous standby, and refuses a switchover, with
exit status 0. The run waited 30 s for a new leader, and ended as `fault-failed`.

To wait first until every member answers would not do, as only the manager knows when it is ready. The order is now given again every 5 s, within those 30 s, while the
same member still takes the writes.

Test: `InjectorTest.aFailoverThatIsRefusedAtFirstIsOrderedAgain`.
