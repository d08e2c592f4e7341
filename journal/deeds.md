# The launcher's deeds

What a launcher had done was only in its memory, and what other hosts had done was read off the schedule. Several false passes and
faults left in force came from that. One design replaces both.

**A deed** is one application of a fault to one node: begun, seen to take effect, ended, and whether a command still has to undo it.
`Deeds` holds those, the launchers' reasons against a pass, and a few steps such as "the hook has begun". It only accumulates.

**On disk.** `DeedBook` appends each piece to `state/deeds.jsonl`, and syncs before a command runs. The file keeps blank room at its end,
because a plan may fill the disk on purpose. Faults on the run's own processes are not synced: they die with the machine, and a sync
would delay a kill.

**Between hosts.** `Deeds` is a part of the facts, so it travels with the polls, [as one record for each application](facts-cost-what-changed.md). The auditors do not judge it, since faults are ended after
their close. `Dues` does, for `run` and `collect`: each fault applied once by somebody's word, and no undo owed. Hosts linger while
another is still at work.

**Undoing.** A fault by a command ends with its launcher. `Leftovers` does that from the book, for the reaper, a restart and `clean`.

Rejected:

- Letting a restart adopt a fault and end it on time. The schedule's clock comes from a leader that reaches the store, which the fault may prevent.
- Demanding every recurrence of every fault. A lost host could then never be "only killed nodes".
- Waiting for an auditor to take the record before each command. A fault may itself have the auditors down. Instead a fault that recurs on a
  user's cluster needs the first host's word that it will not come again.
- Running every undo command blindly in `clean`. `restart` on a member that is up may start a second server.
