# Notes of a run's start on MySQL and MariaDB

**Problem.** Every process must give a commit the same position and the same columns, also a process that starts late. But a server does not remember when a GTID was declared, what a reset wiped, or where a column used to be.

| option | why or why not |
|---|---|
| Each process remembers what it first saw | A restarted auditor would number commits otherwise than the rest |
| Call each such change a new history | Old positions would still be served, with other commits. And if all members change at once, nobody's history covers the gap |
| Options that the claim hands to all nodes | The adapters' interface has none for a store, and in a fleet only one host claims |
| A table of notes | Every rule on what a run may drop would have to know it |
| Comments on the two columns of `marker` | Chosen. They replicate, come with every clone and dump, and need no grant. Each holds 1,024 characters, which is about 20 of MySQL's origins |

**Wrong guesses.** The starting GTIDs were first added to every MariaDB position, so that a reset could not forget them. That moved the positions of earlier runs, which `collect` still names, and did not cover a source that was promoted during the run.
A new token alone was tried next. With two switchovers the positions of one member fell, and the run waited for it until the close gave up.
So only a reset during the run changes the count, and to the most that the member can have had.
