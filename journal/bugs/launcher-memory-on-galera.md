# The launcher's memory on Galera

**Found by** an hour of `mariadb-hour.toml`, in which its resident memory rose from 315 to 605 MB.

**How it was traced.** In 24 minutes of that plan it rose from 257 to 331 MB, with a live heap of 35 MB and no trend in its 400 to 640 threads. The C library's 256 arenas grew from 59 to 115 MB.
A heap dump had 42 direct buffers of 512 KB beside the relays' own of 32 KB. Threads that come and go were the first guess, and trimming the native heap gave back only 13 MB.

**Cause.** During a cut, each relay's thread looks up who owns its socket, and read all of `/proc/net/tcp` at once. Java gives each such thread a direct buffer of that size. When the thread ends, its arena keeps the memory.
So it grew with each partition, and faster on a machine with many sockets.

**Fix.** The tables are read line by line.

**What is left.** In one run of the same plan it then rose from 275 to 296 MB in 38 minutes: about 0.5 MB a minute, where it had been 3. The arenas grew from 55 to 70 MB, ever more slowly, and the committed heap from 99 to 117 MB.
Whether that levels off is not known. Both runs had 40 transfers a second, on a busy machine.

**Test.** `SocketOwnersTest`. It was written with the fix, and fails with the old reading put back.
