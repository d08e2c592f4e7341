# An interrupt left a user's member paused

A model tester of the operator's tools found it with `resume` commands of 6 s. The signal handler halted the process after 10 s, whatever was
left to undo. During a hook it left `in-use` behind in the same way.

Now the handler waits for the launcher if the plan has commands, a hook, a follower or a cluster of the user's. So that this ends soon, commands that have not
begun are dropped, and the hook is killed after 8 s. `campaign` and `shrink` had a limit of 30 s of their own, which now grows with the commands.

After SIGKILL the reaper [ends the faults](../deeds.md). It first waits for a command that the launcher left running, which could otherwise pause
a member after its `resume`.

Tests: `LeftoversIT`.
