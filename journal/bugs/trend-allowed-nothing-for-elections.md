# `trend` called an unchanged etcd worse

**Found** by a model tester of the operator's tools, on starved cores. Campaigns of the same seeds had outages between 4.4 and 6.1 s, and `trend` exited 4.

**Cause.** [An earlier fix](trend-allowed-for-draws-that-were-the-same.md) took the same faults to give the same outages. But an election's timeout is drawn by the store.

**Fix.** Such campaigns get four times the spread of the earlier nights' medians, starting from one resolution for each run. That is never more than campaigns of different seeds get, so a bad night among the earlier ones hides no more than it did in 0.4.0. The price: with one seed and two nights, an outage must grow by 6.7 s, where 0.4.0 needed 9.5 s.

**Not chosen.** "Worse than every earlier night" lets one bad night hide all later ones, and allows nothing when there are only two.

**Test.** `TrendCommandTest.anOutageThatEarlierNightsHaveExceededIsNoRegression`.
