# A stalled fleet restarted for ever

**Found by** a model tester of fleets.

**How it showed.** One of three hosts was lost and another rebooted, so the reference store stalled. Each launcher exited 3, the manual's systemd unit started it again, and the two readmitted each other without end.

**Cause.** Only a lead auditor that reaches the store ends a run. A launcher that gives up leaves its folder open, since it may only be cut off, and it remembered nothing of earlier starts. The same held for a real store that is gone, and for a host that never reaches the others again.

**Fix.** `Attempts` notes each start that ends with no verdict. The folder ends when a host that got back in gives up again with nothing more verified, or when it has looked for the run for longer than that can last. It counts time spent trying, so a host that a person starts the next morning still has its try.

Ending at the first stall was not built: a store that comes back late may have lost commits, and the second start's close finds that.

**Test.** `AttemptsTest`.

**Cost.** None in a run that moves.
