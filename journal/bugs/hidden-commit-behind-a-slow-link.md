# A commit that was hidden for a second passed behind a slow link

It had been a known issue, and was then called a limit, with its test turned round. A model that read the project's records listed it, and a model tester of the followers showed it with a link of 200 ms.

**Cause.** Each read waited for the one before it. On a copy with a past, a commit was so read back only after four calls in a row. On any other copy, a worker's reads were three calls apart.

**Fix.** Once a copy's small calls keep being slow, further reads overlap the usual ones. `SideReads` lists and reads back new commits ten times a second. `OrderedReads` opens five more snapshots a second, and chooses their keys after they are open. These reads count for nothing but what they find, so the rules on restarts and on the time unread are unchanged. Overlapping the steps themselves was rejected, because the tokens that excuse a changed list are tied to the order of the steps.

**Test.** `ReadersTest.aHiddenCommitIsCaughtBehindASlowLink` has its old second again. `WorkerReadsTest.norMayOneBehindASlowLinkForASecond` is new.

**Cost.** A far copy lists its changes twice for its reader, or only its receipts under a heavy load.
