# Replies of a remote adapter that were out of range were believed

**Found by** a model tester of the connectors.

| the adapter gave | what followed |
|---|---|
| partitions that left keys out | A member gained an account with 5,000 there, and the run passed. |
| -1 in `read_at` | A sound store failed with a wrong read "at position -1". |
| a key's changes in reverse order | Nothing, on a sound store. |

**Cause.** Only `doctor` checked the partitions, and nothing checked the other two.

**Fix.** `run` refuses such partitions, from any adapter. The other replies are garbled, and so count as no answer.

**Tests.** `RemoteIT.partitionsThatLeaveKeysOutAreRefused`, and `BadAdapterTest`.
