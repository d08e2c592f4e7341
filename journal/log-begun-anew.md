# A log node may crash when it returns to a log that was begun anew

Recorded in the project's own manual. Still open.

If the store, the auditors, the launcher and two log nodes lose their state while the third is down, the log is begun again and grants the
same stream ids. The third node then appends the new stream's bytes to the old one's.

Hosts that lose their whole folders draw a new identity for the run, which should keep the old host out. What remains is a loss that
spares the identity. The cure is a mark for each beginning, on the disks and in every message; there was no time for that change of format.

Test: `BegunAnewTest`, which is expected to fail.
