# A kill was taken for a state that lasts

**Found by** a model tester of the operator's tools, twice, with members that a supervisor restarts and kills that have no `for`.

- Of three kills of one member only the first ran its command. The run passed, and listed all three.
- A later pause of that member was never resumed, and the report said that it had ended.

## The cause

`CommandVictim` believed its own record: killed once, and not restarted by us, so still dead. It skipped the next kill, and took any pause as ended by the first.

## The fix

Before it stops a member that an earlier fault should be holding, the launcher looks. One that answers is held by nothing.
A kill ends only the pauses that came before it, and a pause is resumed when its own time is over. A command that was skipped is reported as such.

The first fix still took a kill's exit status for the end of a pause. On a starved machine `OwnEtcdIT`, whose kill does nothing, met a pause that was late, and left etcd stopped.
Now `resume` follows such a kill, and is allowed to fail.

A model tester of the fixes then showed that the old kill still held up the `restart` of a later fault. A fault from which the member is back now holds up nothing.

## Tests

`InjectorTest.aMemberThatItsSupervisorBringsBackIsKilledAgainAndItsPauseIsEnded` and `aPauseIsResumedThoughAKillShouldHaveEndedIt`.
