# A halted copy's finding named no commit, though its history was read later

The simulation found it, once a change to the readers had redrawn its schedules. A follower halted with aborted transfers in its rows, and its history timed out in two looks in a row. The entry gave only bounds.

**Cause.** Later looks did read the history, and placed the first transfer. But an exhibit is replaced only by a fuller one, and having a position did not count towards that.

**Fix.** It counts now, below the number of transfers that the copy keeps.

**Test.** `CopyStateRuleTest.aLookThatPlacesTheKeptTransfersIsFullerThanOneThatGotNoHistory`.

**Cost.** None.
