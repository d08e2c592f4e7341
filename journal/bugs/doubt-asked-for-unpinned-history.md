# A right read was never cleared, because the audit asked for history that it had not pinned

Found by a model tester of the core. On a store that reads the past and gives no position in replies, a sound run ended as `unsettled-read`.

**Cause.** Such a store keeps verified history only once a worker has announced that it needs it, which it did at its first doubt. The audit then asked for the 16 windows before that too, and the whole question failed as collected.

**Fix.** A worker announces the need at its first read-back. The audit asks for no history from before it began to pin.

**Test.** Only the tester's whole run, which failed twice before and passes now. No test in the repository stages it.

**Cost.** Such a store keeps 16 more windows from the start of the load.
