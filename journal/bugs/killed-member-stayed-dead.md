# A killed member stayed dead under `runuser`, or beside a helper

- **Found by** a model tester of the built-in faults.
- **What happened.** `runuser` stayed stopped and kept its service's lock. In another cluster an exporter on one of `other_ports` came back by itself, and `start` was never run. Both kills counted as ended.
- **Cause.** `runuser` stops itself when its child is stopped, and only the child was woken. Any listener on any of the ports counted as the member's return. A member that never came up was ignored.
- **Fix.** The running processes above the member are noted, and woken if they have stopped. Only the server's own port shows that it is back. A start after which nothing listens stays owed, and fails at the run's end or in `clean`.
- **Test.** In `HostStepsIT`, `a_wrapper_that_stops_with_its_child_is_woken` and `a_helper_that_is_back_does_not_stand_for_the_server` and `a_member_that_does_not_come_up_stays_owed` failed before. `InjectorTest.aMemberThatIsSlowToListenAgainHasUntilTheRunsEnd` has the launcher's half.
- **Cost.** A run whose member never comes back ends a minute later.
- **What failed.** The first idea was to fail the fault if nothing listened after 30 s. But Patroni opens no port while it is cut off from its manager, and a long recovery is no fault, so that would have spoiled sound runs.
