# Pins while storage nodes are away

## The problem

`pin` must succeed at once while storage nodes are dead or silent, or a store fault would stop the
audit's leader. Yet a node that returns must not collect what was pinned in its absence. With one
pin that is free: the node's own, older pin is lower. With two it is not. A search pins version 100
while the node is away, the audit pin moves to 200, and the first thing that the node hears is 200.

## Options

All were reasoned about; the last was built.

| option | why not |
|---|---|
| Wait for every node | One silent node blocks every pin. |
| Put pins in the commit log | A node that has stopped applying at its history budget never reaches the entry that would free it. The follower of a real store has no such log. |
| Gossip the whole set of pins | Releasing needs tombstones, and pinning a released name again needs an order between clients, so clocks. |
| **Resend, hint and delay** | Chosen. |

- A client keeps what each node has not taken, and resends it. That also delivers a missed release,
  without which a node would hold history until the lease ended.
- Each reply gives the node's lowest pin, and each call carries the lowest that the client has
  heard. A node honours that hint for a second and never passes it on, so hints cannot keep each
  other alive. This covers a pin whose own client cannot reach the node.
- A node collects up to the lowest value of the last second, which gives both a chance to arrive.

This is a matter of timing, not a proof, and is still open: `PinBookTest` has a case that is expected to fail. A run has only the audit's pin, so it is not at risk.
The second pin is that of `balances`, which then gets "collected"; no read is ever wrong. Keeping each hint until the next was only reasoned about. A hint is always one round old, so that narrows the race and does not end it.

## Checkpoints follow from it

A checkpoint of the newest rows would be cheapest, but a node that restarted from it could not
serve the pinned version. So the checkpoint is a scan at the table's floor, which is at or below
every pin, and replaying the commit log from there rebuilds the history too. History is never
written to a storage node's disk. The same pages, read from a live table, rebuild a node whose disk
is empty or too old. Sending the checkpoint file instead would have passed on whatever had happened
to that disk.

The first design read a whole checkpoint at one version, and held the floor there meanwhile. With
20 million accounts at the top rate on an overloaded machine, history reached its budget while the
checkpoint was still being read, and it had to be given up, so a restart found only the opening
one. Now each page is read at the floor of its own moment. Writes in the log are blind, so replaying
from the lowest page's version evens the pages out by the highest one's, and that is still at or
below every pin. Nothing is held, and the code for holding went away.

In a similar run a wiped node replayed 15 million commits in 20 s, because the log still had them.
A starting node now also copies a sibling that is more than 2 million versions ahead. Copying 10
million rows took 3 and 8 s under full load, and catching up from the sibling's floor 6 and 10 s
more, so the gain is bounded by how far the pin trails.
