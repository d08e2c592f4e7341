# A busy leader gave way, or never ended the run

**Found by** a model that read the design, and shown in the simulation by the model that mended it.

**How it showed.** With turns of 2 s, the leader of a small run was replaced. That of a large run kept the lead, and had not ended the close after four minutes. A large run's leader that had stood still for 3 s and was then cut off from the store still led 9 s later.

**Cause.** A heartbeat takes three turns of the leader's loop, and had to be under 2.5 s old. Only the claim of a large run's leader allowed for being busy, and that by a guess: six times its longest recent lateness. The leader itself still took the store for out of reach, so it neither tried to end the close nor counted the time towards its deadline.

**Fix.** `LostTime` adds up the time by which the loop's turns were late. `Heartbeats` takes what was lost since the last write began off that write's age, up to 10 s, in every run and for every question that the leader asks. A node that wants to take over gets no such allowance.

**Test.** Three tests of `BusyLeaderSimulationTest`: `norIsThatOfASmallRun`, `aLeaderThatStaysBusyStillEndsTheRun` and `aLeaderThatWasBusyAWhileAgoIsReplacedPromptlyOnceItIsCutOff`.

**Cost.** A small run's leader that is short of CPU now keeps the lead, though another node might have more.
