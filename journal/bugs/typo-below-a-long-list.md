# A typo below 10,000 hosts took 20 s to name

**Found** by a model tester of 0.4.0.

**Cause.** The parser keeps no positions, so starts of the plan are parsed to find a key's line. Inside a list, that was tried for each further line.

**Fix.** Only a line that can end such a value is tried.

**Test.** `LongPlanTest`.
