# A reader's successor was overtaken, and the feed ended

Found when `FeedTest` failed once on a starved machine. A successor was to start at a place that the run's slot had already passed. That counted as a
server with no slot free, and ten seconds later the feed ended, with its cache. Such a successor is now replaced at the next look.

Test: `FeedTest.aStreamThatHoldsTooMuchWalIsReplacedAndEveryCommitComesOnce`, which now brings that about.
