# The binlog client printed its progress on the terminal

**Found by** a model tester of Galera. The library's logger was silenced by its package, but it logs under the name of the class at hand, and the feed uses a subclass. The feed's package is now silenced too.

**Test.** `BinlogFeedTest`.
