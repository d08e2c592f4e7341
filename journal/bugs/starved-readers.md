# A wrong read of a whole second can be missed

Recorded in the project's own journal: one strike in about 100, with the leader killed every 2 s or at the highest rate. It is still open: a read that nobody made has no answer.

The guess was that a cold process takes the reading over from a warm one. A rule was built by which a reader yields only to one that reads as steadily. But simulated readers that were
150 to 600 ms away, or that stalled for as long again and again, missed nothing without the rule, so it was taken out.

What does miss is a second in which every reader of the copy stands still, as on starved cores. The report's longest time unread shows it.
Readers that are only behind now [lower the load](../fast-start.md#readers). The load pauses after 5 s with no reader. It now [waits for them](readers-passed-commits-over.md#the-load-waits) too.
