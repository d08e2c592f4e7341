# A new lead auditor looked for balances in history that its predecessor had released

Found by the simulation, once a test of made-up balances played twelve seeds in place of three lucky ones. After the lead auditor was killed, no balance could be found or convicted, and the run ended as `unsettled-read`. A sound run could end so too.

**Cause.** The leader moved the pin as soon as it had noted where the kept history begins. If it died before that note had spread, its successor began at the older start, and every read of that stretch failed as collected.

**Fix.** The pin stays at the start that the facts had before the progress that is on two disks, unless the store is short of room.

**Test.** `MadeUpReadsSimulationTest.aMadeUpBalanceIsFoundThoughTheLeadAuditorDiesBeforeItHasJudgedIt`, seed 10.

**Cost.** A store that cannot read its past keeps one more snapshot period of history.
