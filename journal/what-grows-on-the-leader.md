# What grows on the leader

## The proof

The proof took about a byte for each unanswered transfer of the whole night, and every node and launcher is sent it. A late witness may hold replies to any subset of those transfers, so no summary can stand in for their outcomes. They have to be somewhere.

| option | outcome |
|---|---|
| Take all outcomes out, and have each launcher ask the log nodes at the end. | Not built. A host that was cut off through the close hears the ending just as the log nodes leave, so the usual late witness would often get no answer. |
| Keep them on the auditors, and send each host only those of its own workers. | Not built. It spares the launchers, and the auditors' facts grow as before. |
| Keep 1 MB of them, and read the rest from the closures on the log's disks. | Chosen. |

The streams that are not retired go first, and then the latest. A stream is retired only after its worker has written another for a minute without handing in its replies. So only a replaced disk, or that of a log node which is away, can still have a reply for it.
Each other stream keeps an outline of at most 16 entries, which says which of its transfers are left out. Without the outline, every old mark on every disk would have needed a log node's disk beside it.

A host that has a reply to a transfer that was left out, and no disk with its closure, cannot call the run a pass. It notes a debt, which `collect` pays once it has both disks. An obstacle would have been simpler, but nothing takes one back.

In `ProofTest`, each further stream with 10,000 unanswered transfers adds under 40 bytes, where it added about 27,000.
