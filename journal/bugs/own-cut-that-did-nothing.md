# A team's own `partition` or `isolate` could do nothing, and the run passed

- **Found by** a model that read this journal, which had admitted it.
- **What happened.** A command that exited 0 counted, with the remark that it had run. A kill that a supervisor ended at once was reported at its full length.
- **Cause.** Only silence was looked for, and a member that is cut off from its peers still answers the launcher. Nobody looked again once a member had fallen silent.
- **Fix.** Heartbeats are committed several times a second, so a member that reaches its peers never stays at one version. A cut counts once the member is silent or stands still. A leader may go on alone, so then any member will do. A member that was stopped is asked twice a second, and the fault ends in the report when it answers.
- **Test.** In `InjectorTest`, `aTeamsOwnCutCountsOnceItsMemberIsSeenToBeCutOff` and `aKillEndsInTheReportWhenASupervisorHasTheMemberBack`.
- **Cost.** Such a cut lasts at least 1.5 s. A command that cuts a member off from its manager alone no longer counts as an isolation, unless that stops the commits. A store that stands still for another reason can hide a command that did nothing.
- **What is left.** A team's own `slow`, `slow-disk` and `clock`, its bridges and rings, and its cuts of gateways and shards are still not checked. A delay between members need not show to the launcher, and no adapter tells a server's clock. Timing the launcher's own calls was weighed and not built, since it would refuse sound commands that slow only the links between members.
