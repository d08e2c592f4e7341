# One lifecycle for all checks

## The problem

Model testers showed three bugs with one root: each check decided for itself when it was done, and what it waited for.

- Statements and own totals closed when the closing began, and not at its last heartbeat. [A late fault's damage passed.](bugs/statements-closed-before-a-late-fault.md)
- The check of shared limits ran only inside verification. [Any later finding dropped a breach](bugs/write-skew-before-another-bug.md), and [so did a log without a quorum](bugs/write-skew-with-no-quorum.md).
- The leader and the audit each had a list of side checks, and asked each list other questions.

## Side checks

| option | outcome |
|---|---|
| Store the last heartbeat in the proof, and each check's heartbeat in its facts | Not built. Three kinds of facts would each have needed a field and a migration, and the plan's checks already had another rule. |
| Hold the verified progress back until no check waits, as the plan's checks did | Chosen. A pass already needs the progress at the current last heartbeat, so no fact changes. |

The audit now has the one list. `SideCheck.owe` and `waitingFor` have no default, so a new check cannot forget them.
An obstacle to a pass stops no check. A finding still stops the statements, the totals and the comparison of tables: they name no commit, and would mostly repeat that finding's effects.

It costs a new leader one more round of statements, since it has a new last heartbeat.

## Shared limits

The old check walked back from a snapshot at the end of a stretch. After a later bug that snapshot cannot be trusted, so the check now walks forward, and the progress carries one number for the 32 holds.

Another fault can look like a breach, as when a void is lost. So a breach is filed on one of three grounds:

1. A sound snapshot follows it, and the check against the log has cleared it.
2. A sound snapshot follows it, nothing is overdue, and the log has said nothing for 5 s.
3. Every failed check has been searched, and no finding comes before it or may have touched its holds.

Until then the extent of the search stops short of the breach, so that no later commit is proven first.

A check that kept its place window by window was weighed and not built. It would have had to take a window from whichever member came first, and only the first member can name the commit.

## The proof's settlements

A witness that turns up after the close may hold replies for any subset of the unanswered transfers. An exact check therefore needs at least a bit for each of them, and the version of each commit in order to name it.

| option | outcome |
|---|---|
| A hash of each stream's settlements | It cannot be held against a subset. |
| Leave out the streams of nodes that spoke at the close | That is a true bound. But a replaced host's old disk can still reach `collect`, so it weakens the check. |
| Keep the newest so many | A sound run could then end as inconclusive by our own cap. |
| Keep outcomes and versions only, with neighbours that agree as one entry | Chosen. A million settlements, two fifths of them commits, take under 1.6 MB in place of about 140 MB. |

So the proof still grew, by about a byte for each unanswered transfer, until it was [given a bound](what-grows-on-the-leader.md#the-proof).
