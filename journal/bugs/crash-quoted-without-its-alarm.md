# A crash was quoted without its cause

**Found by** a model that ran `FaultsIT` on busy cores. etcd printed 8,000 lines of stacks after `SIGABRT`, and the report quoted five registers.

**Cause.** Only a log's last 4,000 lines were searched for the alarm.

**Fix.** All that the member's latest life has logged is searched, up to the log's size of 8 MB.

**Test.** `ThrowawayMembersTest.aCrashIsQuotedFromItsAlarmHoweverManyStacksFollow`.

**Cost.** None.
