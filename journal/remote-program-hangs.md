# A `command` adapter that hung was never started again

**Found by** a model tester of the remote adapter. Every call of that node timed out until the run ended.

**Cause.** A program was started again only once it had ended.

**Fix.** After a call has timed out, the program is sent `hello`, which needs no store. If it answers nothing for 20 s, it is killed, and the next call starts another.
Timeouts alone would not do, since a paused store gives those too. A program is left alone while a call with a longer limit, such as `fill`, is open.

**Test.** `HungProgramTest`.

**Still open**, with no attempt at a fix. A program that hangs just before its node ends never sees its input close, and outlives the run. A model tester of the followers showed it with `SIGSTOP`. `HungProgramTest.oneThatHangsEndsWithItsNode` is expected to fail.
