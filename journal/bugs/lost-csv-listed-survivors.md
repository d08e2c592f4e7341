# `lost.csv` listed payments that had survived, or none at all

- **Found by** a model tester who checked a record of the clients' requests.
- **What happened.** After a lossy failover with the new primary stopped, the list had 65 payments that the new primary held, and none of the 224 that were lost. With the kind `sql` and both of two members up, it was empty.
- **Cause.** The launcher counted how many of the members in reach held each payment, whichever side they were on. If no number of holders matched the audit's count, it listed what none of them had. `collect` then took the largest file.
- **Fix.** The list follows the audit's [decision on the surviving side](../surviving-side-of-a-fork.md). It is made from the slots with which the audit counted, and `collect` prefers a whole list.
- **Cost.** If only the deposed primary of two takes writes after a failover, the close waits for the other member until `max_pause`, where it used to count the survivors as lost.
- **Test.** `LackedTransfersTest` and `ForkSidesTest`.
