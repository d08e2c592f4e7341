# Rare seeds

## The problem

CI plays about 1,300 whole runs with fixed seeds. Any change of timing gives each seed another run, so a schedule that fails once in 1,000 turns CI red
after every few changes. Twenty-five times CI's seeds showed 55 failures: about two for each change. Few were wrong verdicts, but several named an innocent commit as proven first.

One guess was wrong: a seed that failed on one machine passed on another, which looked like hash order. Two builds had written to one log. In 240 seeds, two JVMs gave the same trace.

## What the seeds showed

| what was reported | cause | mended by |
|---|---|---|
| A later commit was proven first. | Steps that had no place on the members yet sorted early, and filled the bound of 12 before the first was placed. | They have a bound of their own. |
| The sound copies lacked a commit that another had early. | The exhibit that showed it after the heartbeat fell to the bound, and another node's older one came back. | Such an exhibit stays. A relation that excused the symptom was built first, and deleted. |
| The same, with a copy that was down. | It had been read only to the heartbeat. Or the search had used its attempts while the copy was down. | Nothing is missing before it is due. Half the attempts wait for the slowest copy to move. |
| A second bug had no entry. | An entry "involved" the accounts of every transfer in its version, also the sound ones. | It involves its wrong accounts. |
| Two bugs at one version were one entry, and their effects a third. | An event was a kind and a place. | Other rows on other copies are another event. |
| A repeat was called a wrong amount. | The others' slot differed, so the repeat counted as inherited. | A repeat never is. |
| A swap across a gap had only bounds. | It was told by two steps' balances, and one of them can be right by chance. | The search places such a step at the commit that it overtook, and that alone shows it. |
| A commit that never existed was named after a gap. | A sound member's own position was given as the members'. | Its positions go through the scale. |
| Copies that only took a wrong balance were blamed. | With no row history, that looks like the same damage. | Only snapshots show the same damage. |
| Money was created in a gap on every copy, and the run ended as `unexplained`. | The verified snapshot had been released once a later one passed. | It is kept. |
| A run was inconclusive, though a stranded log node knew of a lost commit. | The 64 highest marks were kept, and versions had been used again. | Each stream's last mark goes first. |
| A slip had only bounds, or was blamed on the sound copies. | The load stood still, and windows of heartbeats took all 12 places in the search. | The first window with a transfer is searched too. Loosening the schedule was tried first, and taken back. |
| A sound copy was "replaced three times" after two reseeds. | One hole was met in two steps of progress. | Replacements are counted by name. |

Four schedules were wrong themselves. One changed the modes after the copies were made, and failed in 13% of seeds. One trusted a slot that a duplicate had rewritten,
one let a swap reach into the other bug's account, and one refused a copy's own number for a commit that the first member lacks.

## What is left

With new seeds, 10,000 schedules of a reseed and a bug then had no failure, where 15 had failed before. Of 10,000 schedules of disks none passed wrongly, and five were inexact.

| once in about | what happened | now |
|---|---|---|
| 2,000 of two bugs | The second strikes in a shared version that also carries the first one's error, and joins its entry. | Mended. A step joins by an account only if some entry explains each of its wrong ones, so a version with both errors makes no third. `RelationTest.aSharedVersionThatCarriesAnErrorCanHaveAFaultOfItsOwn`. |
| 1,500 off the chain | Damage to two rows on every copy is two entries, as one copy has exact bounds for one of them. | Mended. Entries of damaged rows that end with the same copies are one. `RelationTest.damageToTwoRowsOfEveryCopyIsOneEntry`. |
| 10,000 bugs | A wrong listing is called damage at rest, after the leader has lost the store. | [Mended](bugs/wrong-listing-never-asked-again.md). |
| 8,000 sound runs | With no row history, a slot's last aborted transfer is verified and has left all three log nodes, so the close waits for its outcome in vain. | Taking a missing record for an abort would give a stale leader a false step, so [the transfer's accounts decide](bugs/trimmed-abort.md). |
| 8,000 with an absent copy | With the first member gone for good and the search's attempts spent in a partition, a commit that was refused and applied ends as inconclusive. | Not seen again in 116 schedules that aimed at it: the leader or all nodes were cut off from the log, the other auditor or the store for up to 20 s, around the failed check. Nothing was changed, and no test shows it. |
| 10,000 of disks | An auditor keeps a capture from before a restore that every witness has forgotten, so the loss is called an undone commit. | It stays. The capture shows that the commit was applied, and the rows that it is gone. Nothing that is left shows that it was acknowledged, which `lost-history` would claim. |
| 10,000 with an absent copy | A search that is repeated after the ending files half of a swap, until the next window has been searched again. | Dropping exhibits that come after an ending would make a merge depend on its order. So `Effects` joins the half to the entry of the one copy that shows it. If the half comes first, that entry is not proven first, and is good only up to the half. `RelationTest.halfOfASwapJoinsItsEntry` shows it. |

The first two were mended from these descriptions. Their seeds were not kept, so they were not played again.

## The last sweep

Sixteen times CI's count of every seeded test, on new seeds and with deputies, was 99,328 schedules, most of them of the log alone. Six failed. Each ended as a fail, which was right, with an entry that was not:

| seed | schedule | what was wrong | now |
|---|---|---|---|
| 9400006, 9440035 | a split brain | A missing marker was blamed on every copy. | [mended](bugs/split-behind-shared-markers.md) |
| 9540005 | a store that goes back, with cells | A later commit was named as proven first. | [mended](bugs/window-read-across-a-restore.md) |
| 9440150 | a store that goes back | The follower was listed as not examined, though an earlier look had read it. | [mended](bugs/slow-taken-for-silent.md) |
| 9540071 | a gap | A downstream follower was listed as not examined. | The schedule was wrong: such a follower is not judged by its slots, and its history showed nothing. |
| 9540007 | a split brain, with no row history | `lost-history` is blamed on the side that stayed. | [mended](bugs/split-without-row-history.md) |
