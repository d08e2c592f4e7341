# A new leader read everything again since a copy left

**Found by** a model tester at the full load.

**How it showed.** A replica was down for 110 s, and then two lead auditors died in turn. A torn commit on another replica was reported after 32 to 39 s.

**Cause.** The progress is one point for all copies, and it was all that a leader left to the next. Auditors keep tallies, but those of a dead one are gone, the ledger check always started over, and beyond 256 windows the marks were thinned, so no kept tally fitted any more.

**Fix.** Once the ledger check is 32 windows ahead of the progress, `Handover` saves each passed window's tallies and the ledger check's state in the facts. A new leader makes the same checks on them, so the copy that returns is compared window by window, as before. The latest marks are never thinned.

Two designs were dropped on paper. A progress for each copy would change what the pin, the log's trimming and "verified" mean. One merged tally for the whole absence would make a search fetch minutes of history. Keeping only the latest ledger state was wrong too: with a late follower and frequent new leaders the progress would never reach it, so the earliest stays as well.

The tallies take at most 2 MB, which is a quarter of an hour on the reference store. A copy is still read again from a gap in its history.

At the full load on 8 cores, the same faults now give a report after 9 s.

**Test.** `RereadSimulationTest`, whose expected failure now passes, and which plants each kind of bug on either side of the takeover.

**Cost.** Larger facts while a copy is over 8 s behind.
