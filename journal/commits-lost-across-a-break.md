# Naming the first commit that a rebuilt or restored copy has lost

**Problem.** A copy that was rebuilt or restored could be blamed at the wrong commit. In one simulation a member skipped twelve commits in a gap, from version 78 on, and the report named 108: one wrong row happened to lack just its last commit. On MySQL, a source that was rebuilt with its old `server_id` lacked 147 transfers and got only a `wrong-amount`.

**Decision.** A wrong row after a gap gets bounds that begin before the gap, and no commit. The first lost transfer comes from the copy's slots, on members as on followers. Where later transfers have taken those slots, the copy's own history gives them back.

| option | result |
|---|---|
| Call a row that lacks its last commit an `undone-commit`, as before | It is true of that row, but says nothing of earlier commits of other rows. Dropped across gaps. |
| Look at a member's slots only if it has a wrong row after a gap | The simulations held. On MySQL the member halted before any snapshot, so it had no wrong row and nothing was looked at. Now any finding on a copy with a gap starts the look. |
| Roll the slots back to the first heartbeat after the copy was found wrong | On MySQL this gave bounds that ended at GTID 1409, where 1400 was lost first. The rings were so short that the commits up to that heartbeat had taken the first slots. |
| Roll them back to just before the first write that passes over a committed transfer's turn | Chosen. MySQL's first skipped GTID is named, and so is the first lost transfer in 10 of 10 simulated restores of a follower that then lags for 20 s. |
| If the history is too long for one answer, read the windows up to the first wrong one | Failed in 3 of 3 simulations: a follower that lags takes the slots after those windows. A shorter and shorter beginning of the history is read instead, which gives bounds. |

An aborted transfer may leave its turn unused, so the log is asked about each turn that is passed over. A write into an empty slot is never taken for a loss, because a table that is loaded again looks the same.

**Wrong guesses.** A follower that lacked the commits which were sent during its restore had only a `missing-commit`, and that kind was thought to rule out a restore. It did not, in 1 of 6 seeds.
A gap in the windows was thought to mark every rebuilt member. In one run on MySQL, a member got a `stray-write` whose bounds began after its first lost commit. A member that halts before it is read again has no such gap, and a simulation of that gave late bounds too. Balances that do not follow from the verified snapshot now start the look as well.

## Which side went back

If one member holds a transfer that the others lack, and lacks theirs, either it went back or they failed over. The order in which a stream drew its transfers decided that, and a transfer can be overtaken.
The members' `tail` tokens are already read all through a run. Each is now kept with the heartbeat from which it is known, so this costs no further calls in a sound run. If only the lone member's token has changed, that member went back. A failover changes the others' tokens too.
Where both sides' tokens changed, or the adapter has none, the order of transfers may still convict the lone member. If it does not, the loss says that either side may be at fault.

| option for that entry | result |
|---|---|
| Blame no copy if the lone member already lacks commits and no heartbeat was lost | Built first. It failed in 5 of 40 simulated runs. The lone member takes heartbeats too, so a lost heartbeat proves nothing, and in one run it had no finding of its own. |
| Blame no copy whenever one member alone has the transfer | Not built. That is every asynchronous failover whose old primary has restarted, and the entry would lose its commit. |
| Keep the copies that lack the transfer, and say "either side" unless the lone member's `tail` is unchanged | Chosen. It held in 38 of those 40 runs. |

That entry first kept the copies that lack the transfer in `copies`, so a program that read the field could blame the wrong side. To list both sides there would blame sound copies every time. So `copies` is now empty, the new field `sides` has both, and the entry keeps its commit.

Of the other two, one had a `split-brain` whose lower bound lay above the first transfer that the member lacked, which is mended. The other gave its bounds in the member's own numbering and said so, and the simulation's oracle compares them with the others' numbering. It is not among the test's seeds.

## A restore within a gap

A follower that was restored, and had then overwritten every slot and dropped its history, got bounds that began at its last verified snapshot. It had lost commits from before that. Nothing is left that shows how far it went back, so a stored row that is wrong after a gap now has the lower bound 0, on members too. Asking the tokens whether the copy restarted would keep the tighter bound for few cases, since nearly every gap comes from a restart.

## Where a copy last had the bank

A restarted copy must have every account if it is as far in the same history as when it last showed them. Only each reader's memory held that place, so it was lost if the readers restarted with the copy. It now travels with the counts of each area's reading, which every node shares and the lead auditor saves.
