# A fleet with no coordinator

## The problem

The same command starts on up to 1,000 machines at different moments, and any of them may die. Three
things look as if they need one launcher in charge: placement, faults, and the end of the run.

A first host that hands out orders was only reasoned about. It is simpler to write, but it is one
more node whose death must be survived, and it needs a channel that starts and kills processes on
other machines, which is a far worse thing to leave open than a port that serves tallies.

## What was done instead

**Placement** is a pure function of the plan. A digest of the run's nodes and addresses is mixed into
the shared secret, so a host with a stale plan cannot join and place a node twice.

**Faults** are a pure function of the seed, the fault's index and its repeat, so a host that joins an
hour late draws what the others drew. A single random generator that advances with each draw would
have made the draws depend on how a host's ticks interleaved two faults. Time comes from the auditors
as a length, never as a date. Every answer is somewhat old, so each host keeps the earliest origin
that any answer implies.

**Partitions** are a file on each host that every node there polls. A message from the launcher was
the first idea, but a node that is paused or dead when a cut begins or ends would miss it.

**The end** is learned by polling. At 5 polls a second, 1,000 launchers would send one-core auditors
5,000 requests a second, each answered in JSON. So the period grows with the fleet, to hold the total
near 200 a second, and only about six hosts poll often. Every host lingers for three periods. The
first plan was that only auditors' hosts linger, but a run that found nothing must still ask the
store's nodes whether the bug struck, and they would be gone. Hosts now [linger only for those that are missing](outside-the-load.md).

## Who may empty the prefix

With a real store, one host must empty the prefix before anyone writes. The others wait until an auditor
answers, which the first host starts only after the claim. The first design took 1.5 s without a heartbeat
to mean that no run was there. But a run that is opening, cut off or paused has none either, so a second
run, or an empty replacement for the first host, could delete a live bank. Reading that code also showed
that a host which had been refused skipped the claim when it was run again, because its folder existed.

These were reasoned about, not measured:

- A longer silence. A live run may be silent for `max_pause` and more, and every start would wait as long.
- The run's name in the claim. The same plan is run every night, and its hosts share nothing else.
- A lease that the launcher renews. It lapses while the first host is dead, which is the very case.

So the claim writes a row that only the end of the run, or `clean`, deletes. The price is one `clean` after
a launcher was killed outright.

## Known gaps

- `leader` as a target is whoever each host last saw lead, so slow pollers can disagree just after a change.
