# An error was taken for an abort of the commits before it

Found by a model tester. `default_transaction_read_only` was turned on under load, and the run failed with a false `aborted-commit`.

A round trip commits several transactions in one call. `RoundTrip` took three SQLSTATEs to come before any write, but each transaction reads
the setting anew, so the error can follow a commit. A lone transaction had the same flaw: the procedure committed it and went on, and a lock
timeout on a catalog after that would have counted as a rollback.

Now any error leaves several transactions unknown. A lone one is committed by the end of the call, after which the server can raise no error.
Reading the error's context to see how far the call had got was rejected, as that text is translated.

Test: `UpkeepTest.anErrorIsNoAbortOfTheCommitsBeforeIt`.
