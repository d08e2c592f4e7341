# A read that looks wrong is a saved suspicion

Seven scripts showed a wrong read that ended in a pass. In each, the knowledge was in one process's memory, or a question gave up.

## The design

A suspicion is plain data: the row, and the question that would settle it. It is a question to the store, then perhaps a doubt for the audit, and then a proof or nothing.
Its node writes it to a file before the first question. It reaches the facts by the node's own word, or by its launcher, which reads those files five times a second. The leader asks every open question too.

Facts only accumulate, so each origin numbers its suspicions, and the facts hold its count and the open ones. One that is counted and not open is cleared, and takes no room.

## What was rejected

None of these was built; each was ruled out by reasoning.

- **The facts' own file.** Most workers keep no facts, and that file is synced, so a node that is stopped at its first question has not written it.
- **A list of cleared ids.** On a small bank a sound store shows a receipt beside an undone leg several times a second, for hours.
- **Changes of balances as suspicions.** None looks wrong until history is read. At 25 reads a second of three copies, a delay of 40 s leaves 3,000 open. They have a file of their own, and only those that history lacks enter the facts.
- **Holding the progress back for late readers.** A paused node would hold the pin, and so the load.

## Sound stores

Much that looks wrong is legal after a restart, and readers used to wait 200 ms for the copy's tokens before they judged. They now save first, with the tokens from before the read, and whoever asks later compares them.

## What is left

An undone leg that never healed is cleared once its history is gone, as barring it would make sound runs inconclusive.
Three more holes were closed later: [copies with no tokens](bugs/wrong-read-waited-for-tokens.md), [late balances](bugs/late-balance-was-dropped.md) and [lists](bugs/second-list-failed.md).
