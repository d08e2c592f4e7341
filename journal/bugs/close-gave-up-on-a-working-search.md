# The close gave up on a search that was at work

**Found by** two runs on 500 machines, in which no commit was proven first.

**How it showed.** Both closes ended as `closing-incomplete`, a minute after the finding, while the leader went through 1,500,000 transfers for each member.

**Cause.** That look has since been made cheaper, but the rule was wrong too. The close counted only finished searches as headway, so any look that computed for longer than `pass.max_pause` looked like one that hung.

**Fix.** While a look is owed and the searches' thread has been busy for over a second, the close has headway. Counting each finished task was a wrong idea: looks repeat for ever, so a run whose copy is gone for good would always wait out the close's whole limit.

**Test.** `LittleRoomSimulationTest` gives each step of a search half of `max_pause`, and failed in both seeds before. Every simulated fleet with a bug must now close without giving up. It has not run on a real fleet.

**Shown since.** The simulation of 500 machines, with a third killed or paused and a lost commit, closes in both cases.
So did one run of 155 processes on a busy machine of 32 cores: 60 worker nodes, 8 log groups, 46 auditors, 4,000,000 accounts, 4,000 transfers a second, and 30 GB in all.
With 44 nodes and the leader killed, a lost and a skipped commit were reported within 1.7 s, named within 3.7 s, and proven first. The close ended about 20 s after those nodes were started again. That bank and rate are far below the fleet's.

**Cost.** A failed run can take longer to end, up to the close's limit of ten times `pass.max_pause`.
