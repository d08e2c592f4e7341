# An exact loss can still be a few transfers short

**Open.** With lost replies and a restore, a model tester's case gave 1,153 transfers as exact where 1,158 were planted, after [settled commits](settled-commit-lost-first.md) were counted.
The five were probably still in doubt at the restore. That was not checked, and there is no test.
