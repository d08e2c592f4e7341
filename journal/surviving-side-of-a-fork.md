# Which side of a fork survived

**The problem.** The blame took any copy with a late heartbeat for the side that went back. The count took the members that showed any heartbeat of this leader. The list took a threshold of whichever members answered. Each was wrong on real servers: see the bugs on [the list](bugs/lost-csv-listed-survivors.md) and on [the blame](bugs/sound-members-blamed-for-an-empty-one.md).

**The decision.** `ForkSides` reads the term whose first heartbeat missed an acknowledged one. A copy is intact if it shows the missed heartbeat, or a later one with a floor above the forking heartbeat's. The other side survives, unless most members have since taken heartbeats on the intact side.

The count is made on the surviving side, and its slots become a fact, `SurvivingSlots`, from which the launcher makes the list. A first version only chose among the members that answered at the end. It was safe, but listed 0 of 270 lost payments when the new primary had stopped. The fact is left out above 65,536 slots, so that it cannot grow with a fleet, and the launcher then reads the members.

**Options that were considered, and not built.**

- Compare ordinals. The side that went back soon regains its height, and a deposed primary is ahead until then.
- Use the last heartbeat in the facts. The facts stop at the fork, so that is the deposed primary's.
- Let the side with the latest heartbeat survive. With the kind `sql`, a deposed primary takes heartbeats again as soon as the new one stops, and the survivors would be listed as lost.
- Use the exhibit's own pair of heartbeats. Two terms that begin at the same ordinal are sorted by a random id, so the pair does not say which came first.

**What it cannot tell.** If both sides have the same floor, or the forking leader did not know what it missed, few copies or none are known to be intact. They are then treated as before.
