# The store's own total

**Problem.** Sharded MongoDB gives a `$sum` with half of a transfer in it, and runs on it passed. The audit reads rows at heartbeats that are already past, and adds them up itself. An application asks for a sum, now.

**Chosen.** An adapter may offer `ownTotals`. The leader asks each again and again under load (`TotalWatch`). The answer has the heartbeat's row from the same snapshot, so a copy that is still being filled excuses itself.

| question | options | why |
|---|---|---|
| when is a wrong sum filed? | at once; **once the stored rows are verified beyond it** | Most faults also change the sum. Filing stops the load and the verifying, and a sum names neither row nor commit. Meanwhile it is a fact that bars a pass, so it outlives its leader |
| as what? | a built-in `[[checks]]` query; **an exhibit of its own** | Those need SQL and members, and are a `failed-check` that is added to other entries |
| must the close have one? | yes; **no** | A read that is wrong only under load shows nothing then, and a bank too large to sum would make a sound run inconclusive. A copy that gave none is listed as not checked |
| how often? | each snapshot; **a twentieth of the time, or 500,000 accounts a second if that is more** | That holds on any bank, with no setting |

Only the choices in bold were built.

**Wrong guesses.**

- The rest was at first twenty times what a sum took. On overloaded shards transfers took 1.8 s, and a sum that waits as long for a prepared transaction costs nothing, yet would rest for 36 s. 
  Counting at most 10 µs an account was still too much: on 2,000,000 accounts and three busy cores, a copy was summed only as load began. The rest is now at most 2 s a million, which is about the pace of the snapshots.
- The lower bound was at first the version before the sum's. Nothing shows that a sum there would have been right. It is now that of the last right sum.
- The first script that was to show the tear with no Ledgerwatch showed none: its commit waited out the fail point. On 6.0 the router also read at a time before the commit, until it had heard from a shard.

**Measured.** The example plan found the tear in 10 of 10 runs, and load had stopped within 5.6 to 8.3 s. Its control passed one run of 120 s.
The store's CPU-seconds, on three busy cores and before the last change to the rest, were the same within the noise:

| store | accounts | without | with |
|---|---|---|---|
| PostgreSQL, 20 s | 20,000 | 19.5 | 20.1 |
| PostgreSQL, 30 s | 1,000,000 | 61.9 | 65.0 |

With today's rest, the reference store used 55.8 in one run of 20 s on 2,000,000 accounts, and 40.5, 46.8 and 50.7 in three without sums. The cost at `"max"` was not measured.

## A sum that is slower than the audit

With 200,000,000 accounts on 300 machines, every sound run ended as `closing-incomplete`. The reference store sums page by page at its newest
version, and the audit's pin passed that version before the sum had ended. The close then waited out a rest of twenty times the failed sum.
On one machine it never showed, because the audit was slower than the sum.

| option | outcome |
|---|---|
| Give the sum a pin of its own | Not built. Other stores are promised only two names of pins, and each sum would cost two more calls to every node. |
| Hold the audit's pin while a sum is under way | Chosen. It serves every store. The pin goes on once 60% of the budget for history is used, so a slow sum cannot pause the load. |

After the load a failed sum is asked for again with no long rest. In the simulation a sum of 8 s failed nine times in one run before, and fails no more.
