# Damage at rest is reported late when scans are slow

Open. Recorded in the project's own manual. Beside another user's long transaction PostgreSQL keeps every dead row, and a scan grows slower. Damage that comes just
after a scan began waits for that one, and then for the whole of the next. So it can take over 30 s once a scan takes over 15.

If one scan takes over 30 s, nobody can know sooner. Between 15 and 30 s, scans that overlap would keep the promise, at twice the work for a server that is already slow.
That was not tried.

Test, expected to fail: `SlowScanSimulationTest`.
