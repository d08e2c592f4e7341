# A run ended before its kept log was copied

Recorded in the project's own manual, as a limit. With `keep_log`, a log node that had been wiped or away refills its archive from its peers.
The launcher stopped the nodes at the verdict, so a disk could be left with a part, and the loss of another disk then cut `history` short.

The launcher now asks each log node until it has caught up and has read all that its peers can give. It gives up on a node that does not
answer or reads nothing for 20 s, and names it.

Test: `LogHistoryTest.theEndOfARunWaitsUntilAWipedNodeHasTheKeptLogAgain`.
