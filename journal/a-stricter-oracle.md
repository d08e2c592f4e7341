# A stricter oracle, and what it did not delete

## The problem

The simulation accepted findings that were false. With no history, any bounds would do. On a borrower, an `undone-commit` could name any commit. After any fault of the harness, a loss could be vague, and could leave out a copy that it called not examined.

## What changed

The oracle now goes by what the schedule did: a strike must lie within the bounds, and a loss may be vague only if replies or records were really taken away. `BlameSimulationTest` mixes single bugs, pairs and losses with a borrower, a late audit and dying lead auditors, which no test had done. The bounds of a wrong read are still only required not to be empty.

1,600 schedules were played on four builds, as the fixes came, and 12 failed. Seven were bugs of the product, each with its file in `bugs/`. The other five were the new oracle's own mistakes:

- A swap of two commits on a borrower does undo the later one.
- A borrower's row counted as healed only if it equalled the first member's, also where that member was wrong (two schedules).
- Numbers can begin to slip at a heartbeat, before the first transfer.
- A follower that takes rows in any order is not examined after a loss.

425 more were played on the last build, and one failed: after a fork, a borrower got a second entry (`LendingTest`). A schedule takes about two seconds of one core, so all this is far from enough to call the rest sound.

The loss schedules have since become stricter. An exact count needs a commit where replies have positions, a borrower is blamed or listed as not examined, and "proven first" and the lower bound speak of unanswered transfers too. Two of 700 losses then failed. One was [the borrower's second entry](bugs/borrowers-second-entry-after-a-loss.md). The other left [two copies not examined](bugs/earlier-count-kept-copies-out.md). On e1ef53ac, 1,100 fresh seeds of losses, bugs, pairs and restored members all held.

## What stays

The plan was to delete the two `PRESUMED` relations, and the clamps that hide crossed bounds. Neither was done.

By reading, a wrong balance that a transfer carries to every copy would, without those relations, get an entry of its own that blames sound copies and an innocent commit. That is worse than an entry which says what it presumes. The search would first have to say which strikes it left out. A count of how often either is used saw none in 100 schedules, which decides nothing.

So the judge has more rules than before. Only one was replaced by a narrower one: that a skipped commit explains any later missing leg with no place on the members.
