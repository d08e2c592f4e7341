# `good_through` lay past a loss when every disk went back

**Found by** a model tester of the core, in three runs of three with no row history. Its control did not finish.

**Cause**, by reading. The log had gone back too, so the bound was a position of the new history.

**Fix.** None of its own. Since a loss has a bound only once [its survivors are checked](unchecked-survivors.md), three runs of three gave 0. No test pins that for this case.
