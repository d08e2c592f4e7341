# Ctrl-C killed every member that `start` had brought back

- **Found by** a model tester of the built-in faults.
- **What happened.** With `start = 'server &'` behind `ip netns exec`, an interrupt long after the fault left the whole cluster dead.
- **Cause.** The server joined the launcher's process group.
- **Fix.** `start`, and the wait for the server to listen, run in a session of their own. They keep the host's lock, so a second try cannot start a second server beside the first.
- **Test.** In `HostStepsIT`, `a_started_member_is_outside_the_launchers_group` failed before.
- **Cost.** None.
