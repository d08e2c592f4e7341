# Rivals that race

## The problem

A test that expects a lost update on PostgreSQL ran for 205 s without one. With one worker node, a small bank has one round in flight, and the adapter tries the transfers of one account in turn. Each round did hold a pair of rivals, but in one call, so they conflicted and never overlapped. An unsafe isolation level could pass. With more nodes, rounds overlap only by chance.

## Options

| option | result |
|---|---|
| Let a lone node have two rounds in flight | Not built. At a low rate a round ends long before the next is due. |
| Send each round's rival in a call of its own | Not built. It would seldom meet its partner in time, and whenever it won, the partner's whole chain would abort. |
| Every 500 ms on each node, a round with no chains whose first two rivals go in a call each | Built first. In `ContentionTest`, three nodes on a slow store fell to 52% and 79% of their rate, since such a round takes the turn of a chained one. |
| The same, but every 500 ms for all nodes together, and after at least 20 rounds' time where rounds have chains | Chosen. `ContentionTest` holds unchanged. |

In a small bank the racing round has only twice the square root of the number of accounts. That nearly always holds a pair, and few transfers are left out. The rule is in the worker and not in an adapter, so it serves every store that tries a call in series.

## On PostgreSQL 15

The plan had one worker node, 20 accounts, 500 transfers a second for 20 s, and the `read-write` style at read committed. The four cores were overloaded, which itself makes calls overlap.

| build | runs |
|---|---|
| 0.5.0 | One failed. Two passed, one of them with 10,060 commits and not one abort. |
| with racing rounds | Two failed as `wrong-amount`, after 6 and 2,899 commits. A third did not start, while the disk was saturated. |
| the same at repeatable read | One run passed, with 10,244 commits and 32 aborts. |
