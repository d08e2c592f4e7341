# A credit too high by 2^61 - 1 passed the commit check

**Found by** a model tester of the audit. Only the next snapshot failed, so no commit was named.

**Cause.** `Weights` worked modulo 2^61 - 1, and a balance can be off by that.

**Fix.** The prime is 2^64 - 59, which is above every error that two balances can differ by.

**Test.** `WeightsTest.noErrorInABalanceWeighsNothing`.
