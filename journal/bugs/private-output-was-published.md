# What a fault command printed was copied into the evidence and the reports

**Found** by a model tester of the operator's tools. A command fetched a token under `set -x`. Its log had mode 600, and the evidence had the same lines with mode 644.

**Cause.** On a user's cluster, commands wrote to the member's own log, which the report quotes and the evidence copies. The same mistake stood in a second place: the last line of a failed command or hook was quoted in the run's reasons.

**Fix.** What `store.commands.logs` fetches goes to `NODE-fetched.log`, and only that is quoted or copied. A failure gives the exit status and the path of that log.

**Cost.** To see why a command failed, one must open its log.

**Test.** `SecretsIT` has a secret that only a command knows, and finds it in private files alone.
