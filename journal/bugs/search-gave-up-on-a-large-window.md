# A search gave up on a window that did not fit

Recorded in the project's own manual. **Partly open.**

**Cause.** A search fetched every slice of a window in which something was wrong. A bug that strikes again and again makes that the whole window, and the lead auditor takes at most a 24th of its heap for one answer.

**Fix.** `Narrowing` knows that room. It cuts any window that may exceed it, and takes the earliest wrong slices that fit. The copies differ in those that are left out, so each is then asked for the other receipts of a suspect transfer. An entry's count covers only the slices that were searched.

**Copies with positions of their own.** `AlignedCuts` takes 63 landmark transfers from the copy that groups its commits most, and ends each copy's slices where it has them. It fetches only receipts, of one copy at a time, and only for a window that may not fit.
A landmark that is missing or out of place joins the slices around it. Two other cuts were dropped on paper. By a count of receipts, one skipped commit shifts every later slice. By a hash of the transfer, the earliest wrong slice cannot be told.

Sweeps of every kind of bug with room for 15 transfers held in all of 120 schedules, with a borrower, with harness faults or with shared numbers. Before them, 57 of 60 with own positions were right. Two of the others showed [false bounds](bounds-from-another-copys-snapshot.md), and the third is below.
A sweep with shared positions showed [a false proof](proven-first-after-an-unsearched-window.md). None of this has run on real processes, where a window must have some 700,000 transfers.

**Still open.**

- A history that is worked out from reads has all sound commits at one position, which cannot be cut. Nor is a reading with a gap cut, or a single slice cut again.
- What a search leaves unread can still be found in the rows that remain. Such an entry says that its kind is uncertain.

**Sound copies were blamed.** Wrong slices that do not fit are left out. A transfer that a copy had moved across a heartbeat was then seen on one side only, and the sound copies seemed to lack it, in 2 of 2 seeds with room for three transfers. Fetching the slices of every such transfer was tried, and they did not fit either. Once a search has left anything out, `UnsearchedReceipts` now fetches only the changes of that transfer's slot, which are few.

**Tests.** `AlignedCutsTest` and `SearchCapSimulationTest`, whose case with no history is expected to fail.
