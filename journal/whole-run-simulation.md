# Simulating whole runs with the real audit

## The problem

The first simulation put a stand-in in place of the search, because the search blocked its thread. Blame was tested on a model with a
fake pool of auditors. So nothing tested the two together, and neither saw a search erase its own evidence.

## The choice

The audit now runs on a loop, so the simulation runs all of it, against a store of four copies that records what it did. Each report is
held against that record. No second model of the audit was built: a test of the judge alone sees only the exhibits that its author
thought of. The property tests of grouping take their exhibits from these runs for the same reason.

A run has 8 s of load at 10 to 60 transfers a second. On four cores of a busy machine, 690 runs took 49 to 93 s.

## What it found

| fault | cause |
|---|---|
| a slipped copy passed, on a store without history | positions were compared only through listed commits |
| a pass with old counts; a fail shown as inconclusive | the ending reached a node without its view, or without the exhibits |
| three sound copies blamed, as proven | the fourth had a transfer before a heartbeat and they had it after; each window was judged alone |
| a proven stray write, from one wrong listing | only the exhibit's rows were asked for again, and the missing receipt was not among them; an answer that never came counted as agreement |
| an innocent commit named | the damaged primary had shown that commit, but was lost before its next snapshot |
| 210 lost transfers called exact, of 256 | the count was made before the log had given every outcome |
| stored damage left as a wrong read | a new leader's later read tied with the older exhibit, and lost |
| one copy's bug hidden in another's entry | a shared version or account joined them, whatever copies they blamed |
| a copy unread for a minute | a call that only one auditor may serve was never sent again |

The model test of the join found one more: a window could be cleared before a receipt beyond its stream's end was reported.

## Wrong guesses

Several early failures were the simulated store's. A late leg or a stray write that lands in a shared version, and is replaced there, is no
fault that any read can show. And a log of three small segments cannot serve a copy without history, which needs old outcomes.
