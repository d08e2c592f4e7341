# The launcher's memory on Galera

**Found by** an hour of `mariadb-hour.toml`, in which its resident memory rose from 315 to 605 MB. **Still open.**

**What was seen since.** In 25 minutes of that plan on an overloaded machine, it rose from 260 to 326 MB. The live heap was about 40 MB at the end.
What had grown in it was the members' log lines, which have a limit. Most of the rest belongs to the relays, which take two threads and their buffers for each connection:
the launcher had 460 to 740 threads and 25 to 47 MB of direct buffers, and the threads showed no trend.

**Not known.** Whether the later growth is the C library's, from threads that come and go. No test shows it.
