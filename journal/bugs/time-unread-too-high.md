# The longest time unread could be far too high

Found by a model that read the journal. It gave 10 s for a true 0.1 s.

**Cause.** A record remembered how long its longest closed gap was, but not where. So another reader's record could not fill it.

**Fix.** Each stretch has its own longest gap, and one that lies within another adds nothing. Stretches that overlap only in part still give an upper bound.

**Test.** `ReadingTest.theLongestTimeUnreadIsThatOfAllRecordsTogether`.

**Cost.** One more number in each stretch.
