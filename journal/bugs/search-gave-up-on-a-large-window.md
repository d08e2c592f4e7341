# A search gave up on a window that did not fit

Recorded in the project's own manual.

**Cause.** A search fetched every slice of a window in which something was wrong. A bug that strikes again and again makes that the whole window, and the lead auditor takes at most a 24th of its heap for one answer.

**Fix.** `Narrowing` knows that room. It cuts any window that may exceed it, and takes the earliest wrong slices that fit. The copies differ in those that are left out, so each is then asked for the other receipts of a suspect transfer. An entry's count covers only the slices that were searched.

**Copies with positions of their own.** `AlignedCuts` takes 63 landmark transfers from the copy that groups its commits most, and ends each copy's slices where it has them. It fetches only receipts, of one copy at a time, and only for a window that may not fit.
A landmark that is missing or out of place joins the slices around it. Two other cuts were dropped on paper. By a count of receipts, one skipped commit shifts every later slice. By a hash of the transfer, the earliest wrong slice cannot be told.

Sweeps of every kind of bug with room for 15 transfers held in all of 120 schedules, with a borrower, with harness faults or with shared numbers. Before them, 57 of 60 with own positions were right. Two of the others showed [false bounds](bounds-from-another-copys-snapshot.md), and the third is below.
A sweep with shared positions showed [a false proof](proven-first-after-an-unsearched-window.md). None of this has run on real processes, where a window must have some 700,000 transfers.

**Three more kinds of window** gave up until `Narrower` was written.

- A slice can itself be too large. The slices that are needed are now cut again, and the others are joined, until what is needed fits.
- A history that is worked out from reads has all sound commits at one position. Each of 13 slices is now worked out anew, as a small window of its own. If the copies also have positions of their own, the landmarks are a sample of transfers, and a read of each one's slot gives its true position.
- A copy with a gap is compared only in the slices that it serves, and has no say in the landmarks.

Picking wrong rows by key from the first answers was dropped on paper. The search would have seen positions with half of their rows, and taken those for wrong.

Two sweeps of 60 schedules with every kind of bug were played with and without a limit. With history and room for 9 transfers, all held. With no history and room for 31, one had a second entry, as two had with no limit at all, and one had only bounds. There a commit was applied twice, and a cut fell between the two. That takes slices of a few transfers.
With no history and room for 9, three bugs that struck eight times or more were named late or not at all, since the eight suspects with their neighbours did not fit.

**The limit that is left.** The commits of one position cannot be cut apart. If they alone exceed the room, the entry comes from the rows that remain, and says that its kind is uncertain.

**Sound copies were blamed.** Wrong slices that do not fit are left out. A transfer that a copy had moved across a heartbeat was then seen on one side only, and the sound copies seemed to lack it, in 2 of 2 seeds with room for three transfers. Fetching the slices of every such transfer was tried, and they did not fit either. Once a search has left anything out, `UnsearchedReceipts` now fetches only the changes of that transfer's slot, which are few.

**Tests.** `AlignedCutsTest` and `SearchCapSimulationTest`. Its cases with no history, with a gap, and with a slice that is too large all failed before `Narrower`.
