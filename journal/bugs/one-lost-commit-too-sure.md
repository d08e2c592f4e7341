# The entry of one lost commit was too sure of its kind

**Found by** a MongoDB rollback of a single commit in CI.

**How it showed.** It was a `missing-commit`, without the sentence that it may have been applied and lost again.

**Cause.** That sentence was added only where some copy had the commit.

**Fix.** It is also added where only the store's reply shows it.

**Test.** `LapseRuleTest`.

**Cost.** None that shows.
