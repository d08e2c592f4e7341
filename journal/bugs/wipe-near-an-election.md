# A worker that was wiped near a store's election ended a sound run as `replies-lost`

Recorded in the project's own journal.

The missing replies were excused only if the `tail` tokens had held since the last verified heartbeat, which is 2 to 5 s before the transfers were sent.
Now the leader also notes how long each stream is once it has read new tokens. A transfer beyond that was sent later, so an election a second before the wipe bars nothing.
That takes an answer from every log node, as one may run on an old disk.

An election between the sending and the fence still ends the run so, and must. The fence comes 2 to 3 s after the worker falls silent, and until then a request may commit, be acknowledged and be lost
in that election. The log, the store and the auditors then hold just what they hold after a sound run, so a pass would hide that loss.

Test: `MissingRepliesTest.anElectionBeforeTheyWereRecordedBarsNothingThoughTheAuditIsNotPastIt`.
