# The order of a copy that lagged by over 15 s was never checked

Found by a model tester of the followers. A follower that claimed to be atomic showed later commits before earlier ones, twice a second. With no lag the run failed. With a lag of 17 s it passed.

**Cause.** A worker node dropped each batch 15 s after its acknowledgement, whether or not the copy had shown it. A batch beyond the 16,384 rows of one read also counted as shown once two of its slots were.

**Fix.** A batch is read until one answer has shown all of it. Each read takes the batches that the copy is to show next, those that it went past unread, and a few slots of the others. A waiting batch keeps about a bit for each transfer, since receipts can be drawn again. The 15 s now only bound how long a worker holds up the close for a copy that shows nothing new; the worker reads on, and the audit still waits for that copy.

**What failed.** The first version held up the close for good after a lost commit. The rest of that batch was read again and again, and each read gave more balances to judge.

**Test.** `WorkerReadsTest.norMayOneThatIsTwentySecondsBehind`.

**Cost.** A worker node keeps under 1 kB for each batch that some copy has yet to show.
