# A commit node that cannot trust its own disk

## The problem

Raft assumes that a member remembers its votes and its acknowledgements. A commit node may come back
with an empty disk, a torn one or last week's copy, and it cannot tell the last from an intact one.
The bad schedule is short: a commit is on the leader and on A, the leader dies, A forgets, and A
votes for B, which never had the commit. An acknowledged commit is gone, and the harness rightly
fails a store that had no planted bug.

## Options

| option | verdict |
|---|---|
| Replace the member under a new id, by a change of configuration | Reasoned only. It needs the node to know that its disk is bad, and a quorum without it. A restart of all three has none. |
| After any start, do not vote until caught up from a leader | Reasoned only. Three restarts at once never elect anyone. |
| Mark a clean shutdown on the disk | Reasoned only. `kill -9` is the usual stop here, and an old copy has the mark too. |
| After any start, ask both peers for their term and the end of their log | Chosen. |

Whatever the node promised before, one of its two peers witnessed it. So it votes only in terms after their
highest, follows no leader of an earlier one, and until its own log is as recent as both of theirs it lends its
vote only to a log that is. A first start and a restart of all three need no special case. Ratis
runs on our own transport, which is where votes are gated; it also gives Raft the secret, TLS and
partitions.

With two disks empty at once the store stalls for good.

## A restart while another node is down

Asking both peers has a price: a node that restarts while another is down does not count, even with
an intact disk. Could the survivor speak for both? Call it L, the restarted node R and the absent one D.

| option | verdict |
|---|---|
| L still leads, so it has every commit | Unsafe. Cut L off; R and D elect and commit; both die; R returns with a copy from before the cut. L saw just what it sees when R returns intact. A test runs this schedule. |
| L remembers what R had acknowledged, and R still has it | Unsafe, by the same schedule. |
| L saw D's connections refused, so D did nothing | Reasoned only. A firewall refuses connections too, so a commit would rest on a guess. |
| Record each term on the storage nodes first | Reasoned only. Elections would wait for a second quorum, whose disks forget as well. |
| R promises beforehand to deal with L alone | Built, and removed. |

The promise, a *pledge*, let L admit either peer alone. With D killed, then R, and one of them started again at once, commits stopped for
3.2 to 4.0 s, and not for the 9 s that the other stayed down. But it helped only when the second node to fall was the follower, it was a protocol
of three calls and tickets that no simulation covered, and no promise of the harness rests on it. So the store now stalls until all three are up.

Its loss has shown once. On one-core machines a commit node takes over 5 s to start. With the three killed in turn, 10 s apart and for 4 s each,
one run of two stalled for 20 s, and passed. That run also had no early elections. At 20 s apart neither of two did.

## The rule under simulation

Ratis has threads and timers of its own, so no seed can replay it. `AdmissionSimulationTest` puts the real `Admission` in front of a textbook Raft,
and loses messages, cuts members off, and restarts them with intact, old and empty disks, one bad disk at a time. It checks that a term has one
leader, that no leader lacks a commit, and that commits resume. The tests with real Ratis servers cover the wiring.

| the rule | schedules | with a violation |
|---|---|---|
| whole | 300,000, in which 2,644,186 disks went back | 0 |
| asking one peer | 5,000 | 392 |
| voting before the log is recent | 5,000 | 339 |
| voting in a term that a peer had seen | 5,000 | 44 |
| following the leader of an earlier term | 5,000 | 2 |

Ratis takes a new term only from a peer, so a restarted node used to forge a request for its own vote. Now `Admission` keeps that term, and turns
older leaders away itself. The first version did so in silence, and the simulation stalled in 11 of 5,000 schedules: where the later term had gone
with a lost disk, nothing told the leader of it. The refusal now names the term.

## Ratis's metadata entries stay off

They record the commit index in the log, with one more entry after each commit. In the 3.3.0 source
they have one effect: a restart begins with that index instead of the snapshot's. That matters twice.

- A restarted node applies and serves nothing until a leader tells it the index. That costs time only.
  It did expose a fault: a storage node took such a node's empty reply as proof of having caught up.
- A candidate ignores votes from empty logs only if it knows of a commit. Without the entries, and
  before the first snapshot, a restarted candidate that is behind can be elected by a wiped node.

The second is the reason to keep them on in a plain Ratis group. It does nothing about an old disk,
and admission covers both. A test restarts a lagging node beside a wiped one, with the only full log
out of the election; with the floor on votes taken out, the lagging node wins.

## What reading the Ratis 3.3.0 source showed

- A leader never lowers a follower's match index, and prefers it to what the follower reports. The
  transport resets it when a follower says that it has less.
- The first idea was to void a restarted node's earlier acknowledgements at the leader. It is not
  needed: they are all for entries in the leader's log, which the floor on votes covers.
- The first idea was also to ask the peers once. But the end of a peer's log may be unsynced and
  vanish in a crash, leaving a floor that nobody can meet. The question is repeated until the node
  has caught up.
- A follower that is sent entries which it has in memory already waits for no sync. Appends are
  therefore handled one at a time, each to its end.
- A deposed leader sits out elections for 10 s, and a process that was paused for 60 s shuts down.
  Both defaults are changed.

## What failed

After a failed write Ratis refuses all later ones, so the node closes its server and starts another
once a probe file can be written. The first version hung in most runs of the test in which no disk
takes writes: the thread that handles peers' calls was still waiting for an append that Ratis never
completed, so the new server could not answer its peers. Ending a server now cancels that wait.

The first guess at that hang was wrong, but was a real fault as well: a candidate that cannot write
its new term stays a candidate for ever. It is now noticed by its silence, and restarted.

That test stops every disk at once. With only the leader's writes failing, under load, the process itself
ended in 6 of about 20 tries: Ratis closes the log, the followers' acknowledgements still arrive, and the
thread that counts them throws. An uncaught exception ends a node, and so the run. It showed in a run of
random store faults, with writes refused by a limit on file size. Ratis's threads now have a group of
their own, in which an exception ends only the server.

Ratis also reads its storage folder as a list, split at commas. A run folder named `a,b` made it
write outside the run folder. The path is now handed over as a file, not as text.
