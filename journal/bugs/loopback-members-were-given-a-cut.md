# Members on one machine were given a partition that cut nothing

- **Found by** a model tester of the fixes to the built-in faults.
- **What happened.** Three members listened on every address, and their endpoints were on `127.0.0.1`. A partition was not refused, though the firewall lets the loopback through, and a run passed with it.
- **Cause.** A listener on every address counted as another member only if that member's endpoint was one of the host's addresses, which leave out the loopback.
- **Fix.** An endpoint on the loopback counts too, so the plan is refused before the load.
- **Test.** In `HostStepsIT`, `members_that_are_reached_over_one_loopback_are_refused_a_cut` failed before.
- **Cost.** Behind tunnels, a stranger that listens on the port of another member's tunnel is taken for that member.
