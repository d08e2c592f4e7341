# A fleet's load went on for 6 s with no reader of a key range

It had been a known issue, and was then called a limit, with its test turned round. A model that read the project's records listed it.

**Cause.** The readers of last resort hear an area's beats only every 3 s, and none if the copy is away. So they could not tell that all eight usual readers were gone.

**Fix.** A node that asks a copy tells the readers of last resort so twice a second, in a message of one number, whether or not it gets answers. After 1.5 s without one, they make the load wait until one of them has taken over.

**Test.** `ReadersTest.aFleetsLoadWaitsOnceAllUsualReadersOfAnAreaAreGone` is back as it was. `itDoesNotWaitWhileTheyAskACopyThatIsAway` is its control.

**Cost.** Six small messages a second for each area of a fleet, which was only simulated. The commits of the first 1.5 s are still read late, and that time is still owed.
