# A follower failed for the accounts of an earlier run

**Found by** a model tester of the followers. A run with 300 accounts was followed by one with 200, through a pipeline that carries no deletions. The sound follower got `bad-opening`.

## The cause

Rows of earlier runs were allowed for only among the receipts. The opening held every account of the follower against the bank.

## The fix

The opening first waits until no follower has an account beyond the bank, as deletions may still be on their way. If one stays, the run ends as `opening-incomplete`, with the account and the remedy.

Leaving those rows out of the audit would let such a run pass. It was not built: an account that a follower makes up would have to be told from them in every kind of read.

## Test

`EarlierAccountsTest`; `aFollowerMayKeepTheAccountsOfALargerBank` is expected to fail.
