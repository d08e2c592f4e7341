# A failover whose command only failed was listed as applied

**Found by** a model tester of the fixes. It came with [repeating a refused order](switchover-too-soon.md): while the launcher waited, another fault brought on an election, and that counted.

A change of leader now counts only if some order exited 0. `InjectorTest.aChangeOfLeaderIsNoFailoverIfEveryOrderFailed` shows it.
