# A lagging member's heartbeat from the last run was taken for a fork

- **Found by** a model tester of the connectors, on MongoDB and etcd.
- **What happened.** A second run opened on the same prefix while one member was a few seconds behind. When its heartbeat reached the ordinal at which the first run had ended, it failed a sound cluster as `lost-history`.
- **Cause.** The member's history began before the deletion of the old rows. `Unanswered.in` walks back while each change replaced what the one before it left, and the first heartbeat's absent row matched the deletion. So it kept the last run's final heartbeat as a rival of this run's.
- **Fix.** The walk stops at an absent row, and at a heartbeat of another run. It costs nothing.
- **Test.** `UnansweredTest`.
