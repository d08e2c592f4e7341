# Four harms that stay open

Each has a test that is expected to fail. Two options for the first were tried on a real server. The rest were weighed by reading.

## A paused auditor holds up a shutdown

A WAL sender ends only once its reader has confirmed exactly the last byte, or has timed out.

| option | why not |
|---|---|
| A timeout below 2 s | Sound readers on busy cores would be dropped, and the wait would only be shorter. |
| Read through `pg_logical_slot_get_changes` | Each call decodes again from the restart point, and the raw WAL still needs a sender. |
| A session that ends the senders | A shutdown ends that session first. |
| A cancel request, which a server takes while it shuts down | Tried on release 15. With an idle sender the shutdown took 0.3 s, against 1.8 s. With a full socket it hung until the reader was closed 8 s later, as the sender waits to report the error. |
| A replication connection that waits in SQL for an ordinary session's lock, and then ends the senders | Tried there too: such a connection outlives ordinary ones by a moment, and all 16 shutdowns took 0.1 s. But it is a race, and takes one more of the user's WAL senders. To end every reader would lose the last commits of each leader that shuts down. To end only the silent ones misses a reader that was paused just then. It is the best of these. |

## `pg_upgrade` refuses the run's slot

It accepts no lasting logical slot that has unread changes.

| option | why not |
|---|---|
| Keep the slot temporary, with a physical one to hold the WAL | Every restart would then lose the slot, and depend on the raw WAL parser. Restarts are common, and a run with an upgrade cannot pass anyway. |
| Stream the slot to its end at a shutdown | That gives up the pin, with the same result. |

## Servers write into another run's folder

The second run is now [refused](bugs/path-taken-from-another-container.md). These were the other options:

| option | why not |
|---|---|
| Give servers a link with a random name to their folder | MySQL resolves it, and a script's `mkdir -p` makes it again in the new folder. |
| Landlock, which goes by the folder and not its name | It is the best of these. Debian 12's `setpriv` does not have it. |

## A stopped host's last request

A process can be stopped between any test and its write to the socket, so only the store can refuse the request. Each transaction would have to read the run's marker, in every adapter and in the remote protocol.

A cheaper fence was weighed for PostgreSQL: the claim puts a random word into the procedure, and each call must give it. But a store that is restored from an earlier run's backup has the old word, and would refuse the live run's writes, which the run would take for an outage. A node would also have to learn the word from the launcher and not from the store, in every adapter.

To end the old run's sessions at the release is not enough, since an adapter that wakes connects again. A timer in the kernel could kill a node that wakes after its lease, but a paused worker must live to hand in its last replies.
