# Who is to blame

## The problem

Tallies say that copies differ, or that a balance moved wrongly. The first commit that *looks* wrong is often innocent, and the
copies on which it looks wrong are often the healthy ones. A balance that rots on the primary is read by the next transfer, which
writes the result everywhere. That commit then adds up on the primary, and on none of the other three.

## Options

Only the third was built. The first two were rejected by counter-example.

**A vote.** It cannot see a fault of every copy, and 6 of the 16 bugs are such. It also blames the one copy that kept a commit
which three others skipped.

**Each copy against its own receipts.** A copy that skips a whole commit is consistent with itself. In the rot example it blames
the three healthy copies.

**One judge over all copies' rows, with the log.** It works out what the version should have done, then holds each copy to that.
[The page on findings](../docs/findings.md#blame) says what that promises. Three ideas carry it:

- *A commit answers only for what it did itself.* If copies differed before it, a result that follows from any of them is fine, and the
  row becomes a question of its own. This needs no memory of earlier findings. The alternative was a set of damaged accounts whose
  later faults are ignored; in a bank of 8 accounts that set soon holds them all, and hides any second bug.
- *A receipt is proof on one copy.* A store cannot guess an intent, so blame works with the log out of reach.
- *History and reads must agree before a commit is blamed.* Otherwise a copy that serves holes looks like one that skipped commits.

Counting copies is left in three places: heartbeats and fences; two sound transfers at one version with no log; and damage at
rest when totals cannot decide. Totals are not used after an earlier finding, because a lost update of -4 on every copy and rot of
+4 on one would make the rotten copy the only one that adds up.

## What failed

The first version named all sixteen bugs exactly on a running cluster, one strike each. These broke it:

| case | what happened | the rule now |
|---|---|---|
| 300 late legs on the primary | A worker read the account during the gap, and committed after the leg had arrived. All copies agreed just before that commit, so it was a second entry, on all four. | A wrong amount that follows from a value which the primary wrongly held joins that finding. |
| MongoDB rolls back commits while members are down | One search reached three copies and the next only one: two entries. | A finding that cleared no copy may be part of a wider one. |
| An etcd follower skips commits all the time | Some 45 windows were each searched for about 2 s on a loaded machine, and the run took two minutes to close. | After 12 s on later faults, only what could be earlier is searched. |
| Holes in reads, with no row history | A balance happened to return to its old value, so the hole began at a commit, which was blamed. | With reads alone, a row that vanishes on some copies only gets bounds. |
| A lost update while one copy serves holes | That copy was no witness, so the finding left it out. | It shares the blame if its history lists the same writes. |
| A skipped commit, then a stray write to the same account | The second was taken for the first one's late leg, once in some 1,600 seeded pairs of bugs. | A late write must bring the value or the amount that was owed. |
| 18 late legs on the primary of a bank of 8 (campaign seed 86) | A second entry on all four copies, and a count of 15. | Faults of one commit on different copies are both kept. |
| A row rots before a commit, and again after it | The primary was no witness, so the balance that the transfer had read there was ignored, and all four were blamed. | A result may follow from any copy's balance, witness or not. |
| A row rots, is read, and rots again before the commit | The value that was read is gone from every copy, so the commit followed from none. | A wrong amount joins damage on the primary if the copies still stood just as that finding shows them. |

Seed 86 looked like a missing rule for knock-on effects, and the first idea was to remember every value on which the primary had
differed. The count gave it away: three strikes were missing. A transfer that had read a wrong balance can be struck itself, so its commit
has two faults, a missing leg on the primary and a wrong amount on the rest. The casebook took the wider for a second look at the
other, and replaced it. The next knock-on effect then had no cause on file. The run's evidence does not hold that commit, so this was
inferred, then reproduced on the model, with the same second entry. The same slip made two real bugs at one commit a single entry.

The model had hidden all three, because its transfers read and committed in one step. With six in flight and a strike every fifth
commit, bit rot gave a false second entry in 4 of 100 seeds, and in none of 600 after the two rules. A wider rule was only reasoned about:
call any wrong amount unproven if the primary differed before it. It would also hide a lost update after a torn leg, where history
shows every value that could have been read.

## Copies that come back, and entries taken back

A copy that is wrong just as the others are fails no check when it returns. So a lost commit that was searched while the follower was
cut off listed three copies for good. A campaign met this once in 600 runs; a plan that cuts the follower off for 7 s around the strike
showed it at the first try.

| option | why not, or why |
|---|---|
| Wait for every copy before naming | One dead copy would delay every name. Only reasoned about. |
| Search the suspicion again at the close | This was the first idea. Suspicions live in one leader's memory, and the second search needs the log and the first three copies again. With copies that are never up together, no search ever sees all. Only reasoned about. |
| Add the missing copy to the saved exhibit | Built. Every node that holds a finding holds its evidence, so what is owed follows from the facts, and any leader can do it. |

The same review lets a new leader file the exhibits of the one before. That was needed for taking entries back. Facts only accumulate,
so nothing can be deleted from them: a stale node would bring it back. An entry now carries the ids of former entries that it has
taken in, and every merge drops those. A separate list of withdrawn ids was rejected, because two leaders could withdraw each other's
only finding, and a fail would vanish. An id is recorded only for a knock-on effect, never for a repeat: a real lost update that was
once counted under a false one must come out again when the false one goes.

Two more holes showed in reading the code, and each has a model test:

- A transfer that read a late leg looks like a lost update on all four copies, "proven first", until the primary's earlier window is
  checked. If the primary dies before that, the name is wrong for good. A wrong amount is now traced through its accounts' last changes
  before it is handed over.
- A search that lost a suspect copy half way, but found some other fault, counted as done. It now waits for that copy and runs again.

Fuzzing the model, with up to three copies away and repeated strikes, then broke the first version in four ways:

| case | what happened | the rule now |
|---|---|---|
| The same rot twice on the primary, which was away for the first | The later damage was known by its values, so the earlier was not traced, and an innocent commit stayed blamed. | Known damage has a version, and covers no earlier sighting. |
| No row history, and only the rotten copy in reach | The wider look blamed no commit, and a finding with a commit outranked it. | At one version, the look at more copies comes first. |
| A knock-on effect seen on one copy, then on four | Its id changed, and only the new one was taken back. | A look that replaces another carries the other's id. |
| Rot on the primary, seen while a replica was away | A later wrong amount was held against that replica's missing answer, and became a second entry, in 12 of 1,000 runs. | Only the copies that the damage was seen on are compared. |

With the first three mended, 800 of 800 such runs left the one right entry. The fourth showed only in a longer search.

## A refusal that is applied after trimming

This looked like a lost record, and so was inconclusive. The obstacle had seemed to be that a leader who is out of date sees the same.
It does not: for that leader the window is below a trimmed commit, so the stream is not complete. The cursor at which a stream's
records begin already said the rest: how many transfers went, all with outcomes, and the newest commit among them. The evidence holds
that statement and the judge draws the conclusion, so no record is made up. Keeping aborts for longer was the other way; it only
moves the limit, and half of all records are aborts.

## What is still weak

- Kinds are shapes, so two bugs with one shape on the same copies are one entry. So are two copies that skip the same commit.
- Only an entry's first exhibit is looked at again. So a second bug can hide behind a later one that was made from a single copy: once in
  3,000 model runs with two bugs on one account. The verdict and the first entry were right.
- If the primary is lost for good before its fault is seen, only what transfers spread from it is found. That entry blames the other
  copies, says that it is not proven, and names the primary as not examined.
- A deposed leader whose search ends after the verdict can still add an entry that nobody reviews.
- A wrong read whose rows were lost with their auditor is inconclusive. Two differing tallies would convict the store, but they would
  show an engineer nothing, so they are not taken as evidence.
- A refused transfer that is applied after its whole stream has ended and been dropped still looks like a lost record. It is
  inconclusive, and never a pass.
