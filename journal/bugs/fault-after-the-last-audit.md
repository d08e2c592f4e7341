# A fault that struck after the last audit counted

**Found by** a model tester of the operator's tools. A restore was due 5 s before the end of load, and its command took 25 s to fetch the backup. The run passed, and listed the restore as applied under load.

## The cause

The auditors closed without knowing that a command was under way, and the launcher counted whatever its commands did after that.

## The fix

A launcher whose fault is overdue raises the pulse of its deeds. The close takes no last heartbeat until that has been still for 2 s, so the audit meets the fault.
Whatever takes effect after the verdict all the same is undone, is not listed, and does not count, and no command is begun then.
That alone would have been sound, but a slow switchover near the end would have made a sound run inconclusive.

It first waited for recurrences too. A model tester of the fixes queued so many that the close gave up, so now it waits only for a fault that has never struck.

## Tests

`ClosingTest.theLastHeartbeatComesAfterAFaultThatIsSlowToStrike` and `InjectorTest.aFaultThatStrikesAfterTheLastAuditIsUndoneAndDoesNotCount`.
