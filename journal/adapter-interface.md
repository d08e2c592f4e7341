# The shape of the adapter interface

## The problem

One interface has to serve a store that does 600,000 transactions a second and two that do 3,000, and the three disagree on
basics. etcd compares a row's revision and cannot hold history. MongoDB has no version on a row at all, and its versions are
sparse. The reference store knows only which keys were written lately. A one-core machine takes about 11,000 messages a
second, so nothing may cost a message for each transfer.

None of the options below was built twice. They were decided by reasoning, before any code, and the last section says how that went.

## Options

**A bank, or a key-value store.** An adapter with `transfer(from, to, amount)` is the shortest to write, and it lets SQL do the
arithmetic. But then every adapter implements receipts and fencing again, and promise 6 rests on code that we never see. With
conditional writes on opaque bytes, that logic exists once, and a row that is not a number reaches the audit as it is stored.
Chosen: key-value.

**Text keys, or numbers.** Text keys cost an allocation and a comparison for each of 7 million rows a second. A `long` with the
table in its top byte makes ranges arithmetic. Its weak point is a foreign row such as `account/abc`, which has no number.
Such names hash into a reserved part of their table, so they still show as extra rows.

**Objects, or columns.** One record for each row is the friendlier Java. Columns of primitives let one batch pass from socket
to tally with no object for each row. Adapter authors still get `add(key, bytes)`.

**What a write is conditional on.** By row version: MongoDB cannot. By value: the reference store's commit nodes would have to
hold all 200 million values. By one read version for the transaction: a read across shards has several. So each write carries
both the value that was read and an opaque stamp, and the store uses the one that it has. Comparing values admits A-B-A, which
is harmless here: a balance that came back to the same value is the right input, and a slot's sequence number only grows.

**Whether to read the slot.** A worker knows what it last wrote to a slot, so reading it looks like a waste of a third of all
reads. It is not. A worker that is paused, sealed and fenced, and then wakes, would read fresh balances and commit after its
fence. Reading the slot with the balances makes that the ordinary case: it sees the fence and sends nothing.

**Creating accounts.** 200 million inserts through the commit log would be 1.2 GB to every copy before the first transfer.
`fill(range, value)` lets a store do it as one operation, and any other store can loop.

**Receipts as text or binary.** Text is about 25 bytes against 10. It was kept because an engineer can then read a receipt with
the store's own client when checking a finding.

## Stores that have no adapter

These three stores have no adapter. The table goes by how they are commonly described, and is **untested**.

| store | would be | to watch for |
|---|---|---|
| CockroachDB | one copy with old reads (`AS OF SYSTEM TIME`) and `OWN` history (a changefeed with `diff` and `resolved`) | Its timestamps have more than 64 bits. Without the logical part, commits share versions. A client cannot choose the replica that it reads. |
| TiDB | one copy with old reads (`tidb_snapshot`) and `OWN` history (TiCDC); TiFlash as a second copy with history `NONE` | A pin is a service safe point. TiCDC delivers changes again after a restart. |
| FoundationDB | one copy with old reads (`set_read_version`) and history `NONE` | Its past lasts 5 s by default, so it needs a small bank, or a longer window in the servers. The commits of a batch share a version. |

These and YugabyteDB are described as having one clock for all shards, so they should fit. By their descriptions, Citus and Vitess do not: they are separate servers under two-phase commit.
