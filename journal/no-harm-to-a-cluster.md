# Leaving a user's cluster as it was

## The problem

Two runs had filled an etcd until it refused everyone. In one the quota was guessed. In the other compaction was denied, the pin
failed as a whole, and with it went the share in use, which is what pauses the load. On MongoDB, 15,947 pre-images were still there after `clean`.

## etcd: measure first, and stop twice

A pin now measures before it does anything else, and gives the share whatever fails afterwards. The cause goes to the
report beside it. Size and quota come from every member, since the fullest one raises the alarm for all. A member that tells
neither is refused: any guess can be too high.

The leader's pause alone would depend on the leader. So each node also measures, four times a second, and sends no write above 90%.
The right to compact is tried before the run, by asking for a revision that no cluster reaches; that changes nothing.

Two more ways to fill it turned up in the code. A compaction waited for 25,000 revisions, which is more than an 8 MiB
database holds. And a deletion takes space, so `clean` itself could raise the alarm; it now deletes only as much as fits below 90%. A first
limit of 97% let it take an 8 MiB database from 74% to just that, which leaves its other users no room.

No etcd 3.5 could be installed from Debian 12 or conda-forge. Denied compaction, a quota in the status and the releases below are
therefore tested against a mock server only.

## etcd 3.5.0 to 3.5.6 crash on a cancelled read-only transaction

| option | verdict |
|---|---|
| Never cancel | Not enough: a harness node that is killed cancels all that it has open. |
| Refuse those releases | Safe, but they are worth testing. |
| Send them one plain read for each row | Chosen. Its cost was not measured. |

## MongoDB: no pre-images

They live in a system collection until the oplog has rolled past them, and the owner of a database has no right to delete them. Waiting for them
or warning of them leaves them there. So the feed now reads earlier values from the member's own snapshots. That costs
[a read for each commit](bugs/mongodb-shared-read.md). In return, a collection that is lost and made
again by a heartbeat has history too, which one that needs an option would not.
