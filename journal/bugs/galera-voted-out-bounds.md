# An `aborted-commit` on a restored Galera node gets only bounds

**Found by** the promise check's `mariadb-member-disks`. **Still open.**

**Cause.** The commit is named from the end of the node's own binlog. A node that Galera votes out before it has synced was never streamed from, and now refuses the stream.

**What might fix it.** `SHOW BINLOG EVENTS` still answers there. It gives no rows, but a receipt could be read from a commit's annotation, if the server logs those. It has not been tried.

**Test.** `GaleraNeighboursIT.theLastCommitsOfANodeThatIsVotedOutAreListed`, expected to fail.
