# A lost amount stopped at 2^63 - 1, and was called exact

**Found by** a model tester of the audit, with a bank of 2^62 that went back by a second.

**Cause.** The log capped the sum and left `exact` true. Two other sums could wrap.

**Fix.** Every such sum stops at the largest number, and a finding that states it has `lost.exact` false. The first lost commit is still proven.

**Test.** `LostAmountTest`.
