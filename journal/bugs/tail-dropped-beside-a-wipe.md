# A store drops its tail with no crash, while a worker is wiped

The project's own manual listed it as a limit: the run passes, and counts the transfers as unanswered. It was examined by reading, and two parts of it were bugs.

**Who can know.** Take an acknowledged transfer whose worker loses its disk before the log has the outcome. If the dropped tail also holds a heartbeat, a fence, a marker
or a transfer of another worker, that commit's witness fails the run. If a copy or a feed keeps the receipt, it contradicts the settlement. If the worker had waited 0.2 s for its log, it has told an auditor.

**The first bug.** A copy's reader lists its history every 40 ms, so it may have seen the receipt before it went. It took that for a legal failover, and told nobody.
It now remembers each stream's last receipt. A fence that finds that one absent becomes a fact, and the run cannot pass without the reply. It is no violation, as nobody knows that it was acknowledged.

**The second bug.** When the run did find a loss, the unchanged `tail` tokens still excused the missing replies, and the count was called exact. A loss now voids the excuse of all that is not verified.

**What is left.** No reader saw the commit, and only that worker's last commits went. Compare a run in which the worker was wiped just before it sent them. The log has the same intents with no outcome.
The store has the same rows, history and tokens; a position that is missing is legal. Every surviving process has received the same messages. That run is sound, and a wipe may cost only time, so it must pass.
No observer can give the first run another verdict. A record of "about to send" only moves the moment, as a request can be lost on its way.
A launcher could read the disk before a wipe that it injects itself, but a real loss of a disk gives no warning.

Tests: `ReadersTest.aTransferThatWasShownAndIsFencedAsAbsentIsToldOf`, and `MissingRepliesTest.aLossWithNoCrashVoidsTheExcuseOfWhatIsNotVerified`.
