# `collect` did not say why a launcher had given up

**Found by** two model testers of the operator's tools. A run ended as `store-unavailable`, and `collect` said only `unfinished`.

**Cause.** It left out each reason that a closing proof would discharge, also when no leader had ended the run.

**Fix.** With no such end, it gives every reason of the launchers that finished.

**Test.** `RunIT.anInterruptIsInconclusive`.
