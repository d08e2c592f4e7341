# One audit that believes only what it saw

## The problem

The first audit named its own sixteen bugs exactly, and went wrong on real failures. A store that lost everything was "inconclusive". A
store restored from a backup had a late commit named as "proven first", and the follower, which alone had kept the money, was blamed. A member
whose revisions slipped by one got the two sound members blamed. Commits that shared a version got healthy copies blamed in 8 of 8 runs.

All of these came from three assumptions: the past never changes; a version names one commit, the same on every copy; the store can be
asked again. The log, the windows and the search were all keyed by version, so no rule of blame could mend it.

## The clock

| option | why not, or why |
|---|---|
| The reply's version ends a window, as before. | Versions are used again after a restore, and PostgreSQL's replies have none. |
| Each leader writes heartbeats to rows of its own, and every one in the history ends a window. | Reasoned, not built. Their order is known only from a copy's history, which may be the faulty one. With 32 rows taking turns, going back is noticed only when a row that lost its write comes round. A heartbeat that a failover legally drops would already have ended a window that was captured. |
| **One row for all leaders, written on condition, with an ordinal and a nonce. Only acknowledged heartbeats end windows.** | The store orders them, every leader numbers windows alike, and the first write after going back shows it. Nothing is ever captured that may legally be taken back. |

The price is that two leaders refuse each other's heartbeats, and a stale read refuses one too. So "does this node reach the store" is asked with rows of its own.

## The ledger check

The plan was to tally each stream by ranges of sequence numbers, since joining 800,000 ids a second seemed too slow. That is true of hash maps. Sequence
numbers are dense, so the join is an array write for each side. It names the transfer at once, where tallies needed a search, and it let the
watermarks and the search for versions go. Only one copy's receipts travel; agreement covers the others.

## What was lost, and where

| option | why not, or why |
|---|---|
| Keep every window's tallies, and bisect what the store holds now against them. | Reasoned, not built. A store that went back may have no old reads to bisect, and the tallies give a window, not a transfer. They would also have to outlive the leader. |
| Stop the load, and read the slots quickly. | A race: at the full load every slot is rewritten in 2 s. |
| **Make slots remember.** A fence carries the last transfer that its slot reached, and a worker never writes over a slot that lacks one that it was told of. | No race and no kept past. Slots against the log give the exact set at any later time. |

The heartbeat also carries a position that came before it, so the surviving one gives bounds when the log does not reach back. Where replies have no
position, only a copy's history ever knew it, so the leader keeps the last 2,000,000 receipts.

## Commits that share a position

The commit check hashed each (version, account, change), so it needed one change for each leg. It now adds change x hash(version, account) modulo
2^61 - 1, which is linear: +2 and +3 weigh what +5 does. Modulo 2^64 would be cheaper, but two errors of 2^62 would cancel every other time, and
balances now reach that. The same sum over a snapshot lets a transfer be applied without its rows, which checks the first snapshot after a gap in all history.

## Blame

A step is judged by its own copy's rows alone, and a transfer by where the copies show it. The old judge asked whether a result "follows from any
copy's balance" and then traced the row. Now that only marks the fault as inherited. Its cause comes from the continuity check, which fails on the damaged
copy at the next snapshot, and grouping puts the two together. The name `primary` appears in no rule: the copies that transfers read from are observed.

## What capturing costs

The first audit kept tallies and asked the store again for rows. A wrong read does not come twice, so now an auditor keeps the pages that it has tallied
until the checks have cleared them. Both forms were run at top speed (`examples/benchmark.toml`, 30 s, 32 cores that ran nothing else), in turn, three
times each. They differ in one line: with `CaptureServer`'s budget at 0, nothing is kept and every later question goes to the store.

| form | verified a second | auditors' CPU seconds | auditors' memory |
|---|---|---|---|
| the first release | 692,905; 831,469; 850,487 | 84 to 89 | 1.9 to 2.2 GB |
| tally, and ask again | 745,995; 816,861; 822,084 | 105 to 109 | 1.9 GB |
| **keep the pages** | 788,942; 807,887; 780,595 | 110 to 112 | 3.4 to 3.6 GB |
| the same with no constant reading | 768,742; 804,769; 809,914 | 96 to 97 | 3.5 to 3.8 GB |

The guess was that keeping would cost speed, through the garbage collector. It costs memory; the rates overlap. Asking again loses evidence, so there is
no trade to make.

## The launcher holds facts too

The launcher first chose between the findings of different nodes, by a rule on which node was better informed. A later finding from a second leader
could replace an earlier one. It now merges raw exhibits as any node does, and works out the findings and their evidence itself. That removed the rule,
the call that fetched evidence, and two kinds of file.

## What failed

- The first selftest had two entries for `premature-snapshot` and `empty-reads`. The snapshot that had failed was the base for the next one, whose
  "damage" was the first one's wrong read. A base must have passed.
- A wrong read of 10 s looks like damage for 2.5 s. Damage that only reads vouch for is now void on a copy that has any wrong read.
- A snapshot that is rolled back to a heartbeat shows damage that came after it, so a row's history is judged before its reads.
- Replaying 1,033 pieces of the first release's evidence through the new judge showed three things that the new checks no longer saw: a write that moves nothing, a
  skipped fence or heartbeat, and a commit that lacks only its receipt. The linear sum is blind to the first, so changes are also counted against receipts.
- An etcd member tests conditions by itself, so one that skipped a heartbeat refused all later ones, and the run was inconclusive. That is the price of the single row. A
  member that promises the others' positions and runs past them is now compared at theirs.
- On real machines, a host that lost power came back to an empty `wiring.json` and could not rejoin. No test on one machine drops the launcher's own unsynced writes.
- A copy with positions of its own, shared by several commits, has to borrow a step's version from the members. The latest of its transfers named
  a reordered commit one too late. The earliest named a repeated commit where it had first been applied, rightly. It is now the earliest that the copy applies
  once, also counting those that the step overtook, and otherwise the latest of all that share the position. The simulation had passed under each of these rules; whole selftests in all modes did not.
- The hope was that grouping would stay at four rules. The simulation added exceptions for shuffled commits, for faults that recur past the bound on exhibits, and for copies with no history of their own.
