# A log node crashed when it returned to a log that was begun anew

Recorded in the project's own manual.

If the store, the auditors, the launcher and two log nodes lose their state while the third is down, the log is begun again and grants the
same stream ids. The third node then appended the new stream's bytes to the old one's, and could not decode them.

Now each writer draws a mark for its stream, which goes with its records and into every listing. A node takes nothing from a writer or a peer that has
another mark for one of its ids, and tells the audit. The run ends as `records-lost`, and `history` refuses to join the disks.

| option; only the last was built | verdict |
|---|---|
| A mark for each beginning | Two leaders may begin the log at once, each on other nodes. Telling that from a second beginning needs a consensus. |
| Random epochs whenever the third node misses the beginning | It often misses it at an ordinary start, and the same seed would then draw other transfers. |
| A mark for each stream | It has one author, so it never differs in a sound run. It costs 8 bytes for each stream in an append. |

The mark was first a new kind of entry. That broke the promise check's own reader of segments, as it would any other, so it is now an empty piece.

Test: `BegunAnewTest`, for an open stream and for a retired one.
