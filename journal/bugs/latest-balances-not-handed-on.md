# A large bank's follower could not repeat a balance

It was a known issue, from a model that reviewed the check for made-up balances.

**Cause.** Beyond 32,768 accounts, the next auditor got only bounds.

**Fix.** It also gets hashes of the last 32,768 balances, which are what a restarted pipeline repeats. That adds up to 218 KB to the facts for each such follower.

**Still open.** Older ones would need every balance of the run on a second node, which does not fit in facts that are saved whole.

**Test.** `PastBalancesTest`.
