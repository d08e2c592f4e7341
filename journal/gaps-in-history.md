# Gaps in history

## The problem

When a copy answered "collected", the audit had to decide whether the copy had been replaced, which is legal, or had dropped history that
nobody had checked. It guessed, from five conditions about timing, and then went on from the copy's newest position. Four faults followed.

- A reseeded copy went unchecked for the 3 s that the reader waited, though it served that history.
- One outage excused every later loss, because "seen down" was never cleared.
- Readings that had arrived were dropped unchecked when the audit of the copy started over.
- On Galera, DDL with no effect uses a GTID and logs nothing. That looked like a loss on a node that had stayed up.

On the audit as it was, 19 of 100 schedules of a reseed and a bug passed, and 47 more lacked the right entry. Of 79 schedules that lost unread
history with no replacement to show for it, 42 passed.

## What was built

The adapter gives a token for a copy's history. The facts keep, for each token, the lowest position that was seen served under it.
A hole is a replacement if its token is new and never served anything lower. The reader cuts holes out of each piece of work, and reads the rest.
At each verification the leader adds the stretches that it covered, and a gap is what none covers.

| option | why not |
|---|---|
| Compare the token at the gap with the one at the last progress | Progress can stand still for a minute while another copy is down. A reseed in that minute would excuse a loss after it. |
| Label stretches with tokens, and judge a gap by the stretch after it | Two leaders resume at different heartbeats after one reseed, which makes a second gap under the same token. They do agree on the lowest *position*. |
| Record a stretch as soon as one copy's history has passed | Agreement may not have been checked yet. If the leader then dies and the history goes, the union claims a check that nobody made. So a new leader still starts at the last progress, and reuses only the auditors' kept tallies. |
| Keep replaced gaps in the facts, and excuse them in the verdict | They grow with every crash of a night, and facts are sent several times a second. A replaced stretch counts as covered, and leaves a sentence. |
| End the load at the first loss | A leader that wakes up below its successor's pin sees a loss too. It did in 134 of 150 schedules of that kind, and all must pass. Only the ninth loss ends the run. |
| Take the start from the adapter alone | etcd and MongoDB cannot tell it cheaply, and a binlog has breaks in its middle. It is a lower bound, and a bisection does the rest. |

## Tokens on real servers

| wrong guess | what the server showed |
|---|---|
| PostgreSQL's start time changes with each crash. | Not when one backend is killed: the postmaster stays. `pg_stat_archiver.stats_reset` moves at every crash recovery, and any role may read it. |
| A slot has an identity. | It has no OID and no time. The run writes one into its publication's comment, before it makes the slot. |
| MongoDB needs `local.replset.initialSyncId`, which the documented role cannot read. | On 8.3 `$collStats` names the collection's WiredTiger table. That stayed through `kill -9`, and changed with a wipe. |
| One token can serve MariaDB. | A break shows only at the first commit after the crash, when the new life has already served the old positions. And two crashes may lie ahead of the audit. So an adapter can also name its breaks. |

A running Galera node that skips a number has logged nothing there, so the position is empty. Across a restart the same jump is a break.

## What the simulation found in the new code

- A stray write just after a reseed was named exactly, and then swallowed by the vaguer "a row went wrong somewhere in the gap".
- A primary that skipped its first commit after a reseed was listed as examined, and the transfer that spread its balance was blamed. A copy is now
  "not examined" if a history check fails between its gap and its next snapshot.
- Renumbering was named a window late, as no positions were compared across a gap.
- The search read rows at the window's first heartbeat, which the reseeded copy had never shown, and crashed.

- Asking for the token once in a window, in place of at every look, left one empty answer after a change. That made the copy seem to skip its heartbeats.

Then 10,000 schedules were played, with seeds that CI does not use.

| schedule | played | wrong verdict | right verdict, inexact entries |
|---|---|---|---|
| a reseed, then a bug | 7,500 | 0 | 23 |
| a sound store, in a third of them with a gap | 1,600 | 0 | 0 |
| lost history | 500 | 0 | 0 |
| a stale leader | 400 | 0 | 0 |

Those seeds left out duplicated and reordered entries. With them, 10 of 2,130 were inexact. Tracing these, and the seeds of later searches, gave the causes below.

| what was reported | cause | mended by |
|---|---|---|
| A pass, in 16 of 60 schedules that swap two commits on different accounts just after a reseed | The rest of a window beside a hole was compared only once some other check had failed. | Copies with the same positions both read what they both serve. Then 0 of 150. |
| Damage from a reseeded primary was blamed on the others, and the primary cleared | Its first snapshot equalled theirs, which had failed. A failure in the window of the gap itself did not count against it. | Both leave it not examined. The first wrong row is then read on it at the heartbeat before the damage spread. |
| A commit was missing on three sound copies | The reseeded copy had it late, and could not be said to lack it beside its gap. | The others' slots are read back across the gap. At first that also moved each repeat to its first place, so it is done only for a missing commit. |
| A repeat was named at the commit that it repeated | The first time lay in the hole. | The slot's earlier value shows the repeat. |
| A swap on one account had only bounds | A commit over differing rows is named once snapshots rule out damage, which they cannot across a gap. | The two steps show the swap themselves. |
| A second entry on a store with no row history | One step holds several commits, so the carried error has another size. | A relation, which says that it presumes. |
| A follower was listed beside the guilty primary | It showed a carried error at the end of its window, and joined as "the same commit". | Such an event is carried too. |
| Bounds that ended before the bug | The row was searched before the primary, which alone has the members' positions, had found that heartbeat. | The search waits up to 2 s for it. |
| A guilty copy was not examined | Not a gap at all: three messages in a row were lost, and the call then waited out its 60 s. | It is repeated at doubling intervals. |

## Losses that counted as replacements

- **MariaDB.** The wrong guess was that a state transfer leaves no mark that SQL shows. It writes every `.frm` file anew, and InnoDB gives that file's time
  as `CREATE_TIME`. That stayed through `kill -9` and changed with a wipe. A binlog that is deleted while the node is down is now a loss.
- **PostgreSQL** erred the other way, once, on one overloaded core: twelve dropped slots ended as a loss. The likely cause was the token "no slot", which came back
  with each drop. "Cannot tell" was tried in its place, and two tests that drop the slot then timed out. The token now names the slot that went.
  A second guess was a race between two readers that make the slot. With four makers and one dropper for 40 s, none of 2,029 tokens named two slots.
  A drop alone proves little, as a running feed does not need the slot: its sender must be ended too. A run with twelve such drops passed, and named twelve stretches.
- **The cache** gave a reader the "collected" of another's feed, if it had joined that feed further on. Holes were then measured too wide, and history that was
  served went unread. Nothing showed it until `historyBegan` did: a sound switchover ended as a loss of one position, in one run of three.
  This would also explain the twelve slots, as a second hole under one token is a loss.
- **MongoDB 6.0** drops its snapshots at every start. What had expired before the start is dropped with the rest, so nothing is left that tells the two apart.
- **A loss before any leader has read the new history** passed in 6 of 6 schedules. A copy that is seeded at 100 and collects to 200 answers as one that was
  seeded at 200, so only the store can tell, and `historyBegan` asks it. The reference store keeps it in its checkpoints. On PostgreSQL the block that makes the
  slot writes it into the publication's comment, with the timeline, since a standby's copy of the slot may start later.
  "Cannot tell is inconclusive" was not taken for the others: every state transfer on Galera and every initial sync on MongoDB would bar a pass.
  On MariaDB, the GTID less `Binlog_commits` is too low after any local commit, which would call a sound state transfer a loss.

## A bound on replacements

A copy that was reseeded four times, and away for three quarters of the load, passed in 5 of 5 schedules.

| bound | result |
|---|---|
| a number of replacements | Not built. A night of drawn wipes has a hundred, and reads nearly everything. |
| a share alone | Not built. One wipe in a run of 10 s can hide all of it, and nothing is amiss. |
| from the third on, half of the *windows* | Built. All five still passed: the close went on sending heartbeats while the doubt stood, until idle windows had outweighed the gaps. |
| from the third on, half of the *transfers* | Kept. 60 of 60 schedules end as they should. |

The facts hold three names of replacements for each copy, and the count of unread transfers that reaches furthest. A list of stretches would grow all night.

The reference store's `tail` token takes the highest Raft term of the first two commit nodes to answer. Asking the leader would hold up every reader
of `life` during an election. Carrying the term in the feed would let the token lag behind a fence.

## What it cost

The guesses were about 70 lines. Finding holes, reading around them and the record of coverage are about 400, so this part is longer than it was.

## The tokens that each adapter chose

| store | `life` | `tail`: the life, and | `history` |
|---|---|---|---|
| PostgreSQL | start time, and when `pg_stat_archiver` was reset, as every crash recovery does | timeline | timeline and slot; a comment on the run's publication names the slot. The history begins with the run's first slot, and only a move to another cluster replaces it |
| MySQL | start time | `read_only` | how many GTIDs came with a clone or a dump, and so are in no binlog |
| MariaDB with replicas | start time | `read_only` | the `CREATE_TIME` of the accounts' table |
| Galera | start time | the cluster's view | the `CREATE_TIME` of the accounts' table, which a full state transfer renews; the transfer's traces give `historyBegan` |
| etcd | start time, from `/metrics` | Raft term | cluster and member id |
| MongoDB | `processId` | term | the collection's table in WiredTiger; on 6.0, which drops all snapshots at each start, the life |
| reference store | a random number for each start of a storage node, and each going back | the commit nodes' Raft term | changes when a node is seeded again |
