# `verified_through` goes past a damaged receipt

**Found by** a model tester of the fixes. A receipt was deleted at rest. The run failed rightly, with bounds, but `verified_through` for that copy lay 10 s beyond them.

That figure goes by the windows that passed, and the [check of slots](member-receipts-damaged-at-rest.md) marks none as failed. Open: no fix was tried, and it has no test.
