# Row history from etcd and MongoDB

## The problem

The audit asks each copy for its changes four times a second. Neither store has such a call; each has a stream. A stream can
start in the past, but etcd serves a watch that is behind from a loop that runs ten times a second, and neither stream says
where a version ends. A window that is called complete too early is a false alarm.

All figures here come from a 32-core machine that other work kept at a load of 40 to 300. CPU for each transfer moved by up to
a factor of two between like runs, so only large differences mean anything.

## A stream for each call, or one that stays open

A stream for each call was only reasoned about: it always starts behind, so it always pays for catching up. We keep feeds open
instead, each with a cache of 200,000 changes that it reads at most half ahead. A search for an old window opens a feed of its
own, so it cannot evict the audit's. The member is still asked on every call whether it has the window, so that "collected" does
not depend on what happens to be cached.

Both adapters needed the same threads, cache, paging and rules for a prefix, so those became `api.kit`. Blocking clients on
thread pools cost a thread for each open transaction. At a few thousand commits a second that seemed a fair price for adapters
that read top to bottom; an asynchronous version was not built.

## What proves a window complete

| evidence | etcd | MongoDB |
|---|---|---|
| the reply's header, or requested progress | no: it overtakes events | not used: it would mean parsing the resume token |
| an event at that version | yes: a revision is never split | no: more of the transaction may follow |
| a later event, or an empty batch | a later event | either |

So with other traffic in the store, a window completes only at the next write under the prefix. Heartbeats supply one. Watching
the whole key space would make revisions dense, but it needs wider permissions and reads other people's data.

No client library may retry a commit, so etcd is called through jetcd's generated stubs, and
MongoDB through plain commands with our own transaction numbers. The driver's `commitTransaction` retries whatever the settings
say, and a repeated commit reports a later time than its version.

## Wrong guess: previous values are free

The first etcd feed asked the watch for `prev_kv`. A run meant for 1,000 transfers a second held about 250, and we blamed the
busy machine. Raising its priority changed little. A member's own metrics showed 860 MB a second of allocation, 230 KB for each
range read. etcd 3.4 copies its write buffer for every read transaction, the buffer never shrinks after the opening fill has
grown it, and `prev_kv` is one read transaction for each event and watcher.

| 20 s at 1,000 a second, start-up included | members' CPU for each transfer | held the rate |
|---|---|---|
| `prev_kv` (three runs) | 8.1, 18.9, 15.7 ms | once |
| previous values read 100 to a transaction | 3.8 ms | yes |
| that, and `--backend-batch-limit=500` | 2.2 ms | yes |

The batch also fails with a code when history is compacted, where `prev_kv` silently leaves the value out.

## Nine streams for three copies

The leader gave each piece to the least busy auditor, so every auditor kept a feed open on every member. On a store with one
partition, a copy's history now stays with one auditor. With that, and MongoDB's feed waiting 40 ms between polls instead of 10,
alternate runs at 500 a second gave:

| | harness CPU for each transfer | store CPU |
|---|---|---|
| before | 4.3, 3.8 ms | 9.2, 8.3 ms |
| after | 3.3, 2.7 ms | 7.3, 6.0 ms |

Two earlier runs of the new code reached only 157 and 253 a second, at machine loads above 100. The alternate runs were made to
rule the change out as their cause. Most of what the harness still spends is in the client libraries' threads.

## Smaller surprises

- MongoDB's `find` on a missing collection does not say at what time it read; `aggregate` does. With it, a dropped collection
  is named at its exact version like any other edit.
- A compaction from outside can miss a prompt audit, and nothing then stopped the run from passing although pinned history was
  gone. A pin now checks that its version is still there.
- The quota check first allowed a plan that needed 90% of the quota. Load pauses at 80%, so it could never have finished.

## The gap to a bare client

`tools/bench/bare.py` sends the same transactions through the same adapter, with no log, audit or follower. A client in the store's own language
would have needed writing once for each store. These are single runs of 22 s on 16 cores of a quiet machine, unless a range is given.

| change | etcd, verified a second | MongoDB |
|---|---|---|
| no limit on attempts beyond the workers' slots, and no readers | 4,667 | 2,721 |
| at most 256 (etcd) or 64 (MongoDB) attempts in flight on a node, with readers | 4,901 | 2,429 |
| six worker nodes | 4,341 | 2,071 |
| **one thread sends 16 etcd transactions, and the network thread looks once a millisecond** (three runs of 25 s) | 4,539 to 4,686 | unchanged code: 2,518 to 2,624 |

The limit raised the share of attempts that commit from 55% to 85% on etcd, and from 64% to 94% on MongoDB. But most of the others are left out before they are
sent, and the rate gained 7% at best, so it did not get a place in the adapter interface. The optimising compiler took 1.6 cores all through so short a run.

The profile on etcd had 1.1 cores in threads that each waited for one transaction, and 1.8 in gRPC's network threads, which woke for every message.
The change in bold took the harness, without readers, from 44% of the CPU to 38%, and the bare client from 28% to 16%. It did not raise the verified rate. The members
spend 1.56 ms on a verified transfer, start-up and the follower included, and 0.66 ms on a bare one: each also sends it to a watch, and reads its three rows as they were before.
Taking earlier values from the watch itself would save those reads, but would no longer see a row that changed with no event. It was not built.
