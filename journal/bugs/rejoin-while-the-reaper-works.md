# A host that restarted at once was told that a run was under way

**Found by** `FleetIT.aCrashedHostRejoinsAndTheSurvivorsHoldTheVerdict`, on a busy machine. The restart ended with status 2, which the manual's systemd unit does not try again.

**Cause.** The killed launcher's reaper holds the folder's lock while it ends the nodes, and a new launcher waited 3 s for it.

**Fix.** It waits for up to a minute if no live launcher has the folder. Only a busy machine makes that test show the bug.
