# Four harms that stay open

Each has a test that is expected to fail. The options were weighed by reading, and none was built.

## A paused auditor holds up a shutdown

A WAL sender ends only once its reader has confirmed exactly the last byte, or has timed out.

| option | why not |
|---|---|
| A timeout below 2 s | Sound readers on busy cores would be dropped, and the wait would only be shorter. |
| Read through `pg_logical_slot_get_changes` | Each call decodes again from the restart point, and the raw WAL still needs a sender. |
| A session that ends the senders | A shutdown ends that session first. |

## `pg_upgrade` refuses the run's slot

It accepts no lasting logical slot that has unread changes.

| option | why not |
|---|---|
| Keep the slot temporary, with a physical one to hold the WAL | Every restart would then lose the slot, and depend on the raw WAL parser. Restarts are common, and a run with an upgrade cannot pass anyway. |
| Stream the slot to its end at a shutdown | That gives up the pin, with the same result. |

## Servers write into another run's folder

| option | why not |
|---|---|
| Give servers a link with a random name to their folder | MySQL resolves it, and a script's `mkdir -p` makes it again in the new folder. |
| Landlock, which goes by the folder and not its name | It is the best of these. Debian 12's `setpriv` does not have it. |

## A stopped host's last request

A process can be stopped between any test and its write to the socket, so only the store can refuse the request. Each transaction would have to read the run's marker, in every adapter and in the remote protocol.
