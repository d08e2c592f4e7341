# A restart excused every empty answer

**Found** by a model that read the code. A copy could restart, answer with no rows for seconds, and pass. A model tester of the record then showed more: with no restart at all, any rows passed beside a heartbeat whose nonce named another run.

**Cause.** Three places each decided whether a copy is being filled again: `AfterTheOpening`, `PlainReader` and `TotalWatch`. For each, a new life was enough, and for totals so was having no tokens. `AfterTheOpening` did not even ask for the life if the heartbeat was another run's.

**Fix.**

- `Refills` is the one rule for reads: a copy that has the history in which it last showed the bank, and is as far in it, must have the bank. It is asked before a read, as a replay can pass the opening between an answer and a later question.
- Another run's heartbeat is withheld only from a copy that may have restarted since it had this run's bank.
- `TotalWatch` has no rule of its own. It reads the copy's heartbeat before each total, and a total must have the bank if that does. So it needs neither position nor tokens, and `AfterTheOpening` no longer touches totals.
- One path asks for and judges every total. Its twin, which ran while a short total was open, dropped a torn one whose heartbeat was early.

**Not chosen.** To go by position alone where there is no `history` token. A copy that is loaded from a dump has its position first, and its rows later.

**Open.** Only a node's memory has the history in which the copy showed the bank. If every node that read it restarts with the copy, its empty answers are excused. That token would have to be among the facts, for followers too.

**Tests.** `ReadersTest.butOneThatComesBack…`, `AfterTheOpeningTest`, and in `OwnTotalSimulationTest` `aRestartExcusesNo…` and `SHORT_AT_A_REPLACEMENT_AND_THEN_TORN`. Its replaying member used to fake only the total; now its rows and position go back too.

**Cost.** One read of a row before each total. Two calls for each node, copy and life, and two more before each read that follows a failed or empty one.
