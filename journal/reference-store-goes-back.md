# How the reference store goes back, and has other numbers

## The problem

The audit had to be held to stores that are restored, fork, share versions and number each copy in
its own way, at 60,000 transfers a second and with an exact record of what was lost. The reference
store assumed the opposite everywhere: dense versions that only rise are what its commit log, feed,
checkpoints, rebuilds, trimming and conflict checks count in.

## Options

Only the last was built. The others were rejected on paper, so they have no numbers.

| option | why not |
|---|---|
| Stop the processes and put old folders back | The `restore` fault does that. It gives no record of the first transfer lost, and cannot fork. |
| Truncate each table's change log, and let versions fall | History below the pin is collected within seconds, so it cannot go back 10 minutes. Every user of a version would need to learn of branches. A stamp from the lost history would pass the conflict check once the numbers had risen again. |
| Keep an undo map in memory from the arming on | No checkpoint could be taken meanwhile, so the commit log would keep 10 minutes of full load, and a restart would replay it all. |
| The leader reads a backup and proposes the writes that restore it | Two million rows do not fit one Raft entry, and a failover between entries would show a half-restored store, which is another bug. |
| Versions rise for ever, and a *numbering* maps them to positions | chosen |

## What was built

At the arming entry each storage node copies its rows to keys that no reader can name, so checkpoints
and rebuilds carry the backup with no code of their own. At the entry that goes back, it writes the
rows that differ under that entry's version, and adds a cut to its numbering: the versions in between
are hidden, and their positions are given out again. A slip by one is the same cut with nothing hidden.
Stamps stay versions, so no write from the lost history can commit.

Shared and own positions are pure functions of the version, applied in the client. For that, the
leader ends every entry on a multiple of 16. Timestamps are real gaps in the log.

## What needed care

- Shards go back a few milliseconds apart, and a scan has many pages. A read that mixed two histories
  would be a second bug, and in the legal failover a false one. So every reply carries the number
  of times that its node has gone back, and an answer of several calls fails if that changes.
- When two commits of one position write the same row, the second covers a dropped leg of the first,
  and no read can ever see the strike. Healthy runs keep such commits, because the audit must cope with
  them. Once a bug is armed, the leader starts a new position instead.
- `bit-rot` used to add 1 to the last digit. After a debit of 1 that is the row's last value, which is what a
  lost commit looks like. Looking the last value up fails once it is collected, so the rot is now larger
  than any amount in the log.

## Found by reading the code for a store whose folders are wiped

- A pin only moves forward. Above the new history, it let every node collect all that it applied.
- A client waited for the primary to reach the version of its stand-in. With a follower that kept the
  old history, that is never, and every commit is refused.
- A real store's follower that had lost its disk tried for ever to copy the primary at the old pin.
