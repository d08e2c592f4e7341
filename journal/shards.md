# Auditing a sharded store

## The problem

The audit compares copies at one version, and needs each copy's changes, complete. A sharded MongoDB has one clock, but no server holds all rows,
a commit is logged twice on each shard, and rows move. The checks were to stay as they are.

## A copy

| option | result |
|---|---|
| the router as the one copy | Secondaries go unread. |
| one member of each shard, chosen by tag through a router | Exact in a prototype, but a user's cluster has no such tags, and a run changes no setting. |
| **one member of each shard, read directly** | Shows rows that a shard holds but does not own. They are filtered by `config.chunks` at that version. |

Asking the config servers for every read would stop the audit whenever they are down. So every shard is asked for every row, and the map is read again only when a row turns up
where the cached map does not expect it.

## History

Change streams give a commit's timestamp only in late releases, and out of its order, so nothing in them says when a version is complete. The oplog does: a commit's timestamp is the
highest of its `prepare` entries, so all is known below the oldest open one. A feed that starts in the middle finds the open ones in `config.transactions` and in the later decisions.
The same code passed on 6.0.16, 8.0.23 and 8.3.7.

## Heartbeats

A heartbeat must sort after all that any router has acknowledged, and idle shards must get past it. A row on each shard needs names that hash there, which a move undoes, and one restored
shard would leave that row prepared for good. `appendOplogNote` before and after the heartbeat's own row needs no map. About one note in seven failed on a starved machine, as it waits only a millisecond for its lock; it is sent again.

## A shard that goes back

The existing search for a loss cannot be relied on: a backup holds prepared transactions whose coordinators have long forgotten them. They block every later snapshot,
history and fence, so no window ever shows the loss. The leader therefore remembers one durable entry of each shard's log, and asks for it again. The last entry below it is where the shard went back to.
What the other shards applied since gives the torn commits, and the leader's memory of receipts gives those that were wholly on that shard. The first torn commit is usually *below* the backup's last entry, among the prepared ones.

Under `w: 1` the lost commits were never durable, so only the reply can place them. A router's `operationTime` is exact only for a commit on one shard that it did not send again, and it does not say which that was.
Under a weak write concern the writer looks the entry up on the shards; otherwise it gives a bound.

## What failed on the way

- 78% of attempts aborted. A first write to a slot tested `value: {$in: []}`. The router sends a filter that is plainly false to any shard, and then refuses the upsert. It now tests for a value that no row has; 5% abort.
- Moves failed again and again: the recipient waits half a second for its lock, while open transactions wait for the donor. A throwaway cluster waits 5 s.
- Sharing a member's newest version for 100 ms saves commands, since each question goes to every shard. Unsynchronised, an overtaken answer looked like a member that went back, and feeds were reopened four times a second.
- As an ordinary user, the harness made a secondary look that user up 47 times a second. It logs in to a throwaway cluster's members with their key, and as a user only to routers, which have no `local` database.
- A run on a user's own cluster never started: the run's mark counted as written only if the reply had an exact version.

## The rate

A run [verifies 71% of a bare client's rate on two shards, and 69% on four](figures-before-0.4.0.md#real-stores); the aim was 70%. By count, over half of the audit's commands read a commit's rows just before it, once on each member.
Commit de52ffca takes those from a throwaway member's own pre-images, with one read for many commits. It gave the right findings in four runs and passed three seeds.
**It is not merged**, as its gain is within the noise. The likely reason: it adds a write for each row, and an insert has no pre-image, while in a short run at `"max"` nearly every receipt is one.
A run long enough to reuse its slots was not timed.

Verified a second at `"max"`: median and range of three runs in turn, which all passed. The three rows ran side by side on 32 AMD EPYC cores.

| | 46b84866 | with pre-images (d57acc1e) |
|---|---|---|
| a replica set, 8 cores, 35 s | 601 (509 to 668) | 628 (525 to 655) |
| two shards, 10 cores, 30 s | 190 (184 to 206) | 207 (175 to 222) |
| four shards, 14 cores, 25 s | 171 (157 to 188) | 190 (160 to 200) |
