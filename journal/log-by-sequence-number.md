# Reading the log by sequence number, and counting a loss from running totals

**Problem.** The log indexed commits by version, and writers promised a watermark. That assumed that every reply has a version
which no other commit shares and which never goes back. It also forgot records a few seconds after they were verified, and settlements
ten seconds after their stream closed. So it could not say what a restored store had lost, and a worker that restarted late had
nothing to hold its replies against.

Options are reasoned unless they come with a figure. The figures of the result are in `docs/intent-log.md`.

## Outcomes travel once

| option | verdict |
|---|---|
| All three nodes send their columns | Three times about 7 bytes a transfer, and three decodings, on the leader. |
| One fixed node sends columns, and the others their lengths | Under load another node is nearly always a little ahead, and nothing says whether its extra intents were recorded. Answers would seldom be whole. |
| Ask all for lengths, then each stream's longest holder for columns | Chosen. One more round trip, and workers fit in as further holders. |

The index went from version, amount and hash for each commit to state, position and digest for each intent. `LogBenchmark` at
1,500,000 intents a second, old and new in turn on a busy machine, gave 293 and 282 ns a record before, and 278 and 267 after: no
difference that two runs can show.

## Counting a loss

Ten minutes of the full load are about 72 million intents, and as many outcomes.

| option | verdict |
|---|---|
| Decode every segment since the fork | At the 50 to 120 ns a record of `log-speed.md`, 7 to 17 s on one thread, and nothing beyond the oldest segment. |
| An index on disk, by stream and sequence number | A second format, and more to write at top speed. |
| Running totals in the cursors that checkpoints hold already | Chosen. Only the segments at the two ends of the loss are decoded. |

An outcome is logged after its intent, often in the next segment, and only the intent has the amount. So cursors now list their open
intents, and any segment can be decoded alone. Totals are unbounded numbers, since a saturated sum cannot be subtracted from.

A stream that ended long ago has slots that stay below its end for ever, so its records look as if they had to be read, and once
they are deleted every answer would be a mere bound. Cursors therefore name the commits that may have been last. A history that has
those has the rest. The first version kept only the highest sequence number and the highest position, which misses a commit that came out
of order with no position in its reply.

The simulation now asks what the store would lose by going back to a random version. It found 12 wrong answers in 30,000 schedules.
Half went away when an answer had to come from the longest copy: the middle one of three lengths is too short when a node has forgotten.
The guess for the other half was the missing commit above. That was wrong, and mending it left them. The observer was at fault: it took
records that reached a disk after the seal, which the node ignores, for recorded ones. With that mended, 40,000 schedules held.

## One closure for each stream, for the whole run

Retired streams used to be folded into one total for each worker and pair of nodes, so that nothing grew with restarts. Settlements must
now outlive their stream, and a loss needs each stream's totals, so the fold went. What closes a stream is one value that only grows:
length, settlements, late replies, who listened, and the last cursor. Nodes and leaders exchange the ones that changed, by a change number.
The price is that each segment repeats them all, which is capped at a quarter of it.

## When replies are at risk

| option | verdict |
|---|---|
| Every stream that is sealed with transfers open, until its worker hands in | A wiped worker could never pass, though it loses only its last milliseconds. |
| The leader notes when a group lacks a quorum | It may be down in the same crash, and a new leader has seen nothing. |
| Each node says whether it listened from the stream's last record to the seal | Chosen. A restart forgets that it did, which is the safe side. |

One listener would be enough if it had the longest copy. Two are asked for, since one may have been cut off from the worker alone. Each adds its
own bit to the closure, also later, so a third node that answers the seal slowly does not leave a healthy stream at risk.
