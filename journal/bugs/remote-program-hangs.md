# A `command` adapter that hung was never started again

**Found by** a model tester of the remote adapter. Every call of that node timed out until the run ended.

**Cause.** A program was started again only once it had ended.

**Fix.** After a call has timed out, the program is sent `hello`, which needs no store. If it answers nothing for 20 s, it is killed, and the next call starts another.
Timeouts alone would not do, since a paused store gives those too. A program is left alone while a call with a longer limit, such as `fill`, is open.

**Test.** `HungProgramTest`.

**A program that hung just before its node ended** never saw its input close, and outlived the run. A parent-death signal reaches only the shell, and not the program that `cd x && python3 a.py` forks.
The reaper could find that by a variable, but only at the end of the run, and `check` and `clean` have no reaper. So each program has a process group of its own,
and a shell that waits on a pipe from the node kills the group. It costs one idle shell for each program.
