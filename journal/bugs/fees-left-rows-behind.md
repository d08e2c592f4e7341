# A run with fees blocked all later ones on etcd and MongoDB

**Found** by CI, once `doctor` wrote receipts with a fee.

**Cause.** A row counted as Ledgerwatch's only with up to four numbers, and such a receipt has six. `clean` left those rows, and the next run refused them as someone else's. The SQL stores already took six.

**Fix.** Up to six count.

**Test.** `PrefixTest.everyFormOfReceiptIsRemoved`.
