# A heartbeat was named as the bad commit

Found by a model tester of the core, and by 23 of 3,200 fresh seeds of the simulation. With no row history, a commit was torn on a copy with positions of its own.
The finding named the heartbeat that ended the window, and showed the other copies' balances from there.

**Cause.** The copy's commit was looked up in the first member's history. That is worked out from reads, and has every sound commit at the end of its window.

**Fix.** The first member is asked for the transfer's slot alone, which gives its true position. If it does not answer, the commit goes by the copy's own number.
Another copy's balance is shown only if it moved by what the receipts say.

Seed 9600125 of the absent copies showed the same for a transfer's exhibit, when the first member was down as its slot was asked for. That search is now made again, and the earlier position wins.

**Open.** If the first member goes for good between its history and that question, an aborted or invented commit is still put at the end of its window. It is not proven first.

**Tests.** `RunSimulationTest.withOwnPositionsAndNoRowHistoryTheWindowsHeartbeatIsNotNamed`, `UnplacedStepTest`.
