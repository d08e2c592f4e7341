# A deleted row's missing leg got a second entry

**Found by** `SubscriberOffChainIT.oneThatHaltsJustAfterAWrongCommitIsBlamedForIt`, which failed now and then.

**How it showed.** An account was deleted on a PostgreSQL subscriber. If a transfer to it came before the subscriber halted, the report had a `missing-leg` entry beside the `malformed-row`.

**Cause.** A subscriber skips the update of a row that it lacks. The judge knew the effects of a wrong balance, and a missing leg is not one of them. It had no rule for an absent row.

**Fix.** A missing leg joins an entry that shows all its unwritten accounts absent on all its copies beforehand. Both commits may share one position on the members, so the copy's own order decides.

A model tester then deleted 100 accounts at once, of which a search keeps eight. A later transfer to another of them was "proven first". Now a leg also joins if its own row was read, and was absent.

**Test.** `AbsentRowTest`.

**Cost.** If the row is put back and the same copy then drops a leg of the same account, that joins the deletion's entry too.
