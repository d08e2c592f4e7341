# The amount of a loss could wrap round

A lead from a model reader of the search; it was never seen in a run. With the log down, the amounts of the replies at hand were added with no check, so a few huge ones gave a negative figure.
That sum is only ever a lower bound, and now stops at the largest number. The test is `LossCountTest.aLowerBoundOfAnAmountDoesNotWrap`.
