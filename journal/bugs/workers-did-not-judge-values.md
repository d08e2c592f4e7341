# Workers read wrong receipts and balances, and did not notice

Found by a model tester of the core. A replica with no old reads gave a wrong amount in every receipt that was read by key, and the run passed.

**Cause.** Those reads were judged only for their order: by a receipt's sequence number, and by whether a balance was the old one.

**Fix.** A receipt must be the one that the worker wrote, and an account must hold a balance.

**Test.** `WorkerReadsTest.aMemberMustGiveBalancesAndTheReceiptsThatWereWritten`.

**Cost.** Workers keep the receipts of the batches that they still read.
