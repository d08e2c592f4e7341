# With a journal at a high rate, the audit could stop for good

**Found by** a model tester of peak loads, on PostgreSQL at 10,000 to 21,000 transfers a second.

- After heartbeats had been held up for 30 s, a million journal rows waited. Each later heartbeat tried to move them all, and the server ended it as idle while it sorted them.
- A lead auditor that was paused while the server sent it those rows kept the heartbeat's row locked. Its session was not idle, so no timeout ended it.

In both cases the load went on, and real damage was not reported.

**Fix.**

- A heartbeat refuses a journal of over 120,000 rows from triggers, or of over 2,000 commits otherwise. The oldest commits are then moved by cuts that have no heartbeat, each in its own transaction, so their work outlasts a failure or a change of leader. The heartbeat itself still takes all that it sees, as the audit requires.
- On PostgreSQL, a failed heartbeat ends any session of the run's that has a write lock on the cuts, and has waited for its client in one statement for 5 s. MySQL and MariaDB have timeouts for that, which the dialect now sets.
- On any store, the load pauses once over 30,000 transfers have committed and no heartbeat has for 3 s.

**What was rejected.** The heartbeat's row cannot order the cuts that have no heartbeat, since standard SQL locks it only by a write, which a follower would see. So every cut locks the last cut's row. `tcp_user_timeout` would end a blocked reply, but not a client that stops in the middle of a long statement.

**Cost.** A heartbeat has two more round trips.

**Tests.** `TriggerJournalTest.aBacklogIsMoved...` and `aSessionThatWaitsForItsClient...`, `OtherDatabaseTest.aBacklogIsMoved...`, and `OpenWindowTest`.
