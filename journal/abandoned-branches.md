# A history cache that cannot serve an abandoned branch

## The problem

The kit keeps feeds open and caches what they gave. After a restore or a failover a store uses its versions again. Reading the
code showed three ways to answer from the old branch: a reader went on taking from a cache whose feed had ended; a feed
that waited for its readers never looked at its connection; and etcd's feed worked off its queued replies after the watch had
broken, reading their earlier values from the restored member.

## Options

All were reasoned about, and the chosen ones are each a unit test.

| option | verdict |
|---|---|
| Drop the cache when its feed ends | Needed, but not enough: an auditor that wakes from a pause can answer before its feed's thread has read the broken socket. |
| Make each answer wait for one more turn of the feed | No. The socket's buffer still holds the old branch, and an idle turn takes 100 ms. |
| Drop it when the newest version falls | Chosen. It is free, but blind once the store has regained its height, and where versions are times. |
| Read the last cached change back at its version | Chosen for members with old reads. A receipt or a heartbeat is never the same twice, so one row stands for all before it. It costs one point read for each answer. A store whose reads are merely wrong costs a new feed, never a verdict. |
| Ask the server for a name of its branch | Chosen for servers with no old reads: a timeline and a start time. |

## One feed for all readers

The audit reads markers ahead of its windows, and a new leader reads again from the pin. The cache had kept half of its room
for reading ahead. It now keeps a quarter, and the rest serves readers behind. A server that allows one feed gets five times
the room, since a miss there costs every reader its place. Spilling to disk would remove misses altogether; it was not built.
