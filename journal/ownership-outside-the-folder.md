# A run's claims are kept outside its folder

## The problem

Three harms had one cause: only the run's folder said what the run held.

- A CI server kills a job and deletes its folder. The faults stayed in force.
- A live run's folder was deleted and made again. The old run replaced the new one's report.
- `clean`, as another user or from another machine, freed the prefix of a [suspended run](bugs/suspended-run-lost-its-prefix.md). That woke during the next run, and a sound store failed.

## Decisions

| what | where it is kept now | what lost, by reasoning alone |
|---|---|---|
| Undo commands that are owed, and the plan | The user's note (`OwingRuns`), written before each command | A second copy of the deeds: their format is the fleet's, and an undo needs only a name and arguments. |
| Commands that are running | Beside the note too | Without it, a slow command applies its fault after the undo. |
| The path | The command lines of the run's processes (`Occupants`) | The note: another user has none, and a killed run's reaper is still at work on the path when its launcher is dead. |
| The folder | A random id in it. A launcher that finds another stops, and writes no report | The launcher's pid: it is 1 in every container. |
| The prefix | A mark in the store, with the boot, the pid namespace, the launcher and the folder's id (`Holder`) | A lease: requests that were queued before the suspension still go out. The machine's id or name: cloned images share them. |

`clean` needs proof of death: the launcher's absence where it would be seen, or the lock of the run's own folder. A fleet has no such proof, since any host may only be suspended. There it needs `--force`.

## Writes go by a descriptor

At first every process wrote by the folder's name. In the moment before they were stopped, nodes made a deleted folder again, or wrote into that of a new run in another container, which sees none of their processes.

Now the launcher and each node open the folder once, and write by `/proc/PID/fd/N` (`RunFolder.held`). In a deleted folder the kernel refuses to make a file. These lost, by reasoning alone:

| option | why not |
|---|---|
| Check the id before each write | The check and the write are two steps, and a suspended run wakes between them. |
| A lock file beside the folder | `rm -rf runs` takes it too. |
| Make the folder each node's working directory | A plan's relative paths, such as an adapter's command, would change their meaning. |
| The id in every path | It breaks the documented layout, and sockets have 107 bytes for their path. |

A throwaway store's own servers still get their folders by name: some run as another user, who cannot follow the link. A new run in another container knows of them only by [a lock](bugs/path-taken-from-another-container.md). They are killed as soon as their launcher sees the new id.

## No answer is not "no mark"

`clean` first took a failed read of the mark for none, since a store with no tables fails that read too. An adapter now says `NO_TABLES` for that, and any other failure stops `clean` unless it has `--force`.
Returning no rows for missing tables lost: during a run, a table that is being swapped would look like lost rows.

Tests: `LeftoversIT`, `AbandonedTest`, `NotedFaultsTest`, `UnreadMarkTest`.
