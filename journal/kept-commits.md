# Telling a commit that waits for its cut from one that will never get one

## The problem

A reader's snapshot is given with the commits in its journal undone, because a reader can show a commit before the writer does. Nothing asked whether those commits were ever cut. So [a replica that kept or repeated a transfer passed](bugs/journal-hid-a-kept-transfer.md).

Three sound cases look the same in one snapshot:

- The commit came after the last heartbeat, or slipped in between that heartbeat's reading and its commit.
- On PostgreSQL, its backend has stalled after the commit record, so the primary does not show it yet.
- A failover has lost it, and the reader has not yet been rewound.

## Options

These were weighed on paper. Only the last was built.

| option | verdict |
|---|---|
| Stop undoing a row after some seconds or cuts, by each process's memory | The process that makes the last audit may see the row for the first time, and a stalled backend would be accused. |
| Keep the highest id in each cut, and call lower ids overdue | A transaction may commit long after it drew its id. A kept row may also have a higher id than any that follows. |
| Require an empty journal on every reader at the close | It reports hours late, and names no account. |
| Note in each cut which server made it, and ask the writer at every read | It needs no memory, but workers read ten times a second, and the tables would change. |
| Look at the reader a second time, and ask the writer only about what a cut has passed over | Chosen. |

## Why the second look is enough

A reader that has applied a cut which the writer has, and still holds a commit from before that cut, claims that the commit is in the writer's log. The writer must then have it in its journal, in a later cut, or still under way. A lock on one of its accounts rules out the last, and with triggers its transaction id does. If the writer cannot tell, the read fails and is made again.

The audit reads a snapshot only after the copy's history has shown the next heartbeat. So the second look never has to wait, and no pass rests on a row that was not asked about. Reads that need no later heartbeat, as after a loss, undo what is not known to be kept.

A balancer may lead every second look to another reader. So each process also compares a snapshot with its last one of the same server.

Rows that move no money, such as a former writer's last probe, stay undone.
