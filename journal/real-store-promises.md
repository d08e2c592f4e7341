# What etcd and MongoDB are asked, and held to

## Conditions on values, not revisions

etcd's transfers compared `mod_revision`, as most of its clients do. We then gave one member an extra revision, by writing a
foreign key into a copy of its database, and let it answer the clients. We expected one finding about numbers. The run had three, and all
blamed the sound members.

Each member evaluates a condition by itself. So the slipped one refused what the others committed and committed what they refused,
the heartbeats included: it had not been verified beyond the opening, and there was no common point at which to compare it.

| condition | verdict |
|---|---|
| `mod_revision` | Turns a fault of numbering into a fork. |
| the key's `version` | Reasoned only. It survives a slip, but after a restore a stale read soon matches again. |
| the value | Chosen. A balance that changed and changed back is as good as unchanged, and receipts and heartbeats never repeat. |

## A member that skips a heartbeat

Values do not help a member that skips Raft entries, as early releases of 3.5 could. We made one skip two. It missed a heartbeat, so its
condition failed for every later one, and the audit waited for it through 6,000 transfers and ended as inconclusive.

No adapter can mend that, since a member cannot know what the others decided. So the audit now ends a window without the heartbeat: on a copy that promises the
members' positions, once it has been past the heartbeat's position for 3 s and is still rising. It takes the latest such heartbeat, so that the
first commits on which the copies differ are real ones, and not those that a slip moved across the window's end.

A skip of 60 entries then gave the right copy and commit, but three entries. Where versions count commits, a copy that skips one misnumbers all that
follow, so the renumbering and all that comes of it now belong to the skipped commit's entry.

## Fresh reads on MongoDB

We meant to promise fresh reads for majority reads on the primary. That is not true of them: a primary that has been deposed
answers until it notices. Holding MongoDB to it would be a false alarm under a partition, so only `linearizable` makes the promise.

A majority read also does not say at what time it read. A snapshot read with no time given shows the same data and does say, so
it is the default, and each sampled read is held against that member's rows at that time.

## Late replies

gRPC's deadline is a timer, and a worker that wakes from a pause runs it before it reads the reply that is waiting. etcd's calls now have
no deadline; the caller waits in turns of 100 ms, of which a pause uses up one. MongoDB's driver blocks on its socket, which is read before its
timeout is looked at, so it needed nothing. But a paused worker's transaction expires there, and its commit is now known as refused.

## Wiped members

We first told a wiped etcd member by its missing log folder, and it started under its old identity and died. The wipe removes the
files and leaves the folders.
