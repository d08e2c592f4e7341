# A follower failed for the accounts of an earlier run

**Found by** a model tester of the followers. A run with 300 accounts was followed by one with 200, through a pipeline that carries no deletions. The sound follower got `bad-opening`.

## The cause

Rows of earlier runs were allowed for only among the receipts. The opening held every account of the follower against the bank.

## The fix

At first the opening only waited for such accounts to go, and the run ended as `opening-incomplete`.

Now it notes how many follow the bank with no gap, and their sum. `WithoutLeftAccounts` takes just those out of the follower's scans and its own total, below every check, so an account that it makes up later still shows.
A node that has not heard of them yet refuses a scan that meets one. Rows that no bank would leave still hold the opening up.

## Test

`EarlierAccountsTest`, `LargerBankSimulationTest`.
