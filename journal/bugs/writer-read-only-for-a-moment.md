# A writer that was read-only for 80 ms got a `wrong-read`

**Found by** a model tester of the journal, who called off switchovers on MariaDB and MySQL.

**Cause.** A reader's snapshot lacks the commits that have no position, so a writer that becomes a reader goes back. Its life token changes with its role for that reason. But readers ask for the token only five times a second, and it was the same before and after.

**Fix.** Each process counts the snapshots that it has had in each role. If a server is back in an earlier state, and a snapshot has had the other role since, its tokens waver, as they do for [an endpoint that strays](../balancing-endpoint.md#a-member-that-strays). That also covers a replica that is writable for a moment. A restart changes the state, so it excuses nothing more than before.

**Cost.** For about 3 s after such a moment, a read of that server may go back.

**Test.** `JournalOnMariaIT.aSnapshotFromAMomentAsAReader...`.
