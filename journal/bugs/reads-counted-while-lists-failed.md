# Time counted as read while a copy listed no commits

**Found by** a model tester that held its own record against the promises. For 7 s of an 8 s load a replica served reads and failed its lists, and meanwhile gave wrong balances. The run passed, and said that nothing went unread for over 262 ms.

**Cause.** A reader learns from lists which rows to read. With none, it repeated an old sample, and each answer counted as a sweep. A failed or slow list was put down to the store, and so was not held against the reader. That is right only if the copy gives no other answers either.

**Fix.** Once a copy that serves reads has owed a list for 2 s, the time counts neither as kept up nor as read, so the load goes on to make it up. Meanwhile the copy is read as one with no history, and must give the same answer twice.

A first try went by whole sweeps to tell whether the copy serves reads. But a partition of receipts has no row to ask for until a list names one, so no sweep was ever whole.

The load does not wait for the list: less load would not bring it, and one copy would stop the test of all.

With failing lists the tester's case now fails as `wrong-read`. With lists that take 3 s it still passes, after more load and with a line that says so.

**Test.** `ReadersTest`, with lists that fail and lists that hang.

**Cost.** The load is longer by the time without lists.

## Still open: a slow link

The same tester found that a commit that is hidden for 1 s is missed behind a link of 200 ms each way, as in 0.4.0. A commit is read back after three calls in a row, each of which waits for the step before. Steps that overlap would halve that, and still miss it at 300 ms. To owe such time would make every run with a far replica inconclusive. Neither was tried.
