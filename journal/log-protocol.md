# The log's protocol, and the reason for each step

This is what [streams as byte prefixes](log-streams-as-byte-prefixes.md), [lost disks](log-lost-disks.md) and [reading by sequence number](log-by-sequence-number.md) came to together.
[Stints](stints.md) came later: a worker now goes on in an old stream if it can, and what is said here of a stream's seal and closure holds for each of its stints.

## Terms

| term | meaning |
|---|---|
| stream | The records of one worker, in order, named like `w17-1` (worker 17, epoch 1). A worker that restarts or is sealed opens a new one. |
| group | Three log nodes. A stream lives on one group. |
| recorded | On the disks of two nodes of the group, and acknowledged by both. |
| acknowledged transfer | One that the store told its worker had committed. |
| settlement | An outcome that was read from the transfer's slot, with no reply on record. |
| seal | A node's promise to take nothing more from a stream's writer. |
| closure | The length at which a sealed stream ends, a settlement for each intent that was open there, and any replies that turned up later. |
| cursor | A place in a stream, with the totals up to there and the intents that are open. Reading can start at any cursor. |
| incarnation | One life of a log node's process. |
| current | A node is current on a stream when it holds all that it ever acknowledged of it. |
| wiped | A node that started on an empty or damaged disk, and has not yet heard from two peers that are not wiped. |
| firm | A transfer is firm when it and all before it in its stream have definite outcomes on two disks. |
| whole | An answer is whole when it has every intent that had been recorded when it was asked for. |

## Invariants

1. Every holder of a stream, the worker included, has a prefix of the same bytes, less a head that was verified. So any
   holder can extend any other, and the union of some copies is the longest.
2. A log node's memory holds only what is on its disk.
3. An intent reaches the store only once it is recorded.
4. Once two nodes have sealed a stream, no more of it is recorded.
5. A closure is made only from copies that between them have every recorded intent.
6. A stream id is granted once.
7. A closure only grows, and is kept for the whole run. A reply outranks a settlement, whenever it turns up.

They hold as long as at most one disk of a group has lost data that its node has not yet caught up on.

## Beginning

An empty disk at the first start looks the same as a wiped one. So the lead auditor tells the log nodes, before any load, that
nothing has been recorded. No stream opens until two nodes of the group have heard that.

## Writing

**Opening.** The worker asks its group for the highest epoch that it has had, then claims a higher one from two nodes. Each pair
of nodes in each group owns its own share of the epochs (with one group: 1, 4, 7, ... belong to the first two nodes). An id can
therefore come twice only if both nodes of a pair forget it, and two wiped nodes grant nothing. In case the whole log has gone back, a worker
also stays above the epochs on its own disk. With [followers](../docs/followers.md#adding-one), the leader gives the run a range of epochs, and no stream opens before that. If both nodes of the pair have restarted since the log began, each worker process once skips every epoch that the audit or a witness remembers, and a random
number more: 64 to 1,087 at first, and fewer with each skip, down to none after some 5,000. It then also passes over any id of which the store has a slot. Neighbouring worker nodes start at the
same group, and try the others if that one has no quorum.

**Appending.** A worker node has at most one message on its way to each log node, and sends one at most every 5 ms. The message
has the new records of all its streams. The log node writes whatever has arrived with one fsync, and answers with how long each
stream now is. The middle one of the three lengths is recorded.

Nothing is queued for a slow or dead node. The worker keeps each record until the audit has verified it, and sends a node what
it lacks when it answers again. A stream that gets no acknowledgement for 1.5 s is stalled, and its worker opens another.

**A full disk** refuses each write and keeps answering reads. Four times a second the node deletes the older half of its verified
segments and tries the disk again. The writers catch it up when it works. With two disks full, load pauses.

## Reading

**Outcomes.** Each holder keeps the state, position and digest of every transfer that is not yet verified, in columns. The lead
auditor asks all three nodes how much they have of each stream, and then reads each stream from the node that has most.

The answer is whole when two nodes know all their streams, and each stream is closed, or current on two nodes, or was listed by
all three of which at most one lost it. Otherwise the auditor also asks the workers that write to that group. Such an answer
verifies nothing, but it can show a violation: a lost acknowledged commit is caught with every log node dead.

**Single transfers** come from memory or, once verified, from the segments.

**Losses.** The audit gives what each slot of a copy has reached, and the log finds the acknowledged transfers that the slots lack.
Every segment starts with a cursor for each stream, so each node sorts its segments into three kinds, off its loop:

| the segment's acknowledged transfers of a stream are | the node |
|---|---|
| all below what every slot has reached | passes over it |
| all beyond what any slot has reached | counts them from the two cursors |
| mixed, or the first that are lost | reads it |

So a loss of any length takes a few segments. For each stream the highest count of any node is taken, which covers a node's gaps.

## Sealing

A stream is silent when the nodes that answer have had no record of it for 2 s. Each counts that time in its own ticks, so
a pause of the node does not count. The [deputy](../docs/architecture.md#the-audit) of its group then takes these steps. Two may take them at once.

1. **Seal** the stream on all nodes within reach.
2. **Seal it again**, and use only the nodes that answered twice in one incarnation. Otherwise a node could take the seal, come
   back on an old disk, and ask its peer for seals before the peer had taken it.
3. **Take the longest copy.** This needs two nodes that are current, or all three with at most one known to have lost the stream.
4. **Settle** each intent that is open in it, by fencing its slot in the store.
5. **Write the closure** to the nodes. A node with a shorter copy fetches the rest from its peers.

A third node may turn up later with a longer copy. Its extra intents were never recorded, so never sent, and are settled in the
same way. Its extra outcomes count as late replies.

## Recovery

A node cannot always tell an intact disk from an old one, so it treats every restart alike. It reads its segments, cuts a torn tail,
and then regains its standing step by step. Four times a second it compares streams and closures with both peers; a peer answers whether or not
it has caught up itself.

| it may | once |
|---|---|
| acknowledge a stream opened since the restart | at once |
| acknowledge an older stream | it has heard from both peers, and so knows any seal that it forgot |
| say that it knows all its streams | it has heard from both peers; if it is wiped, from two that are not |
| count as current on an older stream | the writer has sent it all there is, in a message addressed to this incarnation; or both peers have sealed the stream and it holds as much as either |

An acknowledgement from before the restart may still be combined with a later one from a peer. Both ways of becoming current
cover that: the writer holds every record that it ever sent, and a sealed peer acknowledges no more.

A node that has heard one peer does without the other after 4 s of silence, if its disk is its own: not wiped, not damaged, and not a copy. It then counts as current on all that it holds.
A copy is told by the change time of the empty file `folder-id`, and becomes the node's own once it has caught up.
