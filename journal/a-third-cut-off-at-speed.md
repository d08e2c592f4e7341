# A third cut off, at a million a second

## The question for 300 machines, written before any was started

The one such run took 74 s to report a lost commit, and 14 auditors ran out of heap. Its thread dumps gave several causes, and each is mended and has a test.
But 32 cores cannot carry that rate beside 130 auditors, and the simulation leaves out the cost of rows. So only 300 one-core machines, the fewest that reach the rate, can answer this:

With those causes gone, does one leader stay in the lead, is the bug reported within 30 s, and does a sound store pass? What keeps the leader busy, and what does a run wait for after a finding?
