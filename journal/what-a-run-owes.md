# What a run owes

**Problem.** A pass meant that nobody objected. A check that gave up could write a sentence, count, or say nothing, and none of those barred a pass. Testers kept finding runs that had seen a wrong answer, or never looked.

**Chosen.** `Owed` lists each check on each copy before the load. An item is undone until facts show it done, so silence bars a pass. Tasks that come up later are debts, which any node may pay. What is ruled out beforehand is in `Exclusions`.

| question | options | why |
|---|---|---|
| where is the list? | worked out by each command; **among the facts** | `collect` has no store to ask, and a folder of an earlier release has no list and keeps its verdict |
| how is an item done? | a flag that its check sets; **a question to the facts** | A flag is one more thing that can be set too early |
| does a debt end the load? | yes; **no** | It may be paid, and more load may turn a doubt into a finding |

Only the choices in bold were built.

**Wrong guesses.**

- The leader at first listed the reads too. Most simulated runs have no readers, and all of those turned inconclusive. Each auditor now lists that duty as it starts its readers.
- [A closing total had been rejected](own-total.md), since a bank too large to sum would be inconclusive. That is the right verdict for a check that was offered and not made.

**What still gives a sentence in mid-run.** A stretch of one copy's replaced history, which passes only because a member showed those commits. It is a typed fact, and no check can add text of its own.
