# A run's claims are kept outside its folder

## The problem

Three harms had one cause: only the run's folder said what the run held.

- A CI server kills a job and deletes its folder. The faults stayed in force.
- A live run's folder was deleted and made again. The old run replaced the new one's report.
- `clean`, as another user or from another machine, freed the prefix of a [suspended run](suspended-run-lost-its-prefix.md). That woke during the next run, and a sound store failed.

## Decisions

| what | where it is kept now | what lost, by reasoning alone |
|---|---|---|
| Undo commands that are owed, and the plan | The user's note (`OwingRuns`), written before each command | A second copy of the deeds: their format is the fleet's, and an undo needs only a name and arguments. |
| Commands that are running | Beside the note too | Without it, a slow command applies its fault after the undo. |
| The path | The command lines of the run's processes (`Occupants`) | The note: another user has none, and a killed run's reaper is still at work on the path when its launcher is dead. |
| The folder | A random id in it. A launcher that finds another stops, and writes no report | The launcher's pid: it is 1 in every container. |
| The prefix | A mark in the store, with the boot, the pid namespace, the launcher and the folder's id (`Holder`) | A lease: requests that were queued before the suspension still go out. The machine's id or name: cloned images share them. |

`clean` needs proof of death: the launcher's absence where it would be seen, or the lock of the run's own folder. A fleet has no such proof, since any host may only be suspended. There it needs `--force`.

## What is left

- In the moment before they are stopped, nodes can make `data` or `state` again. The next run on that path is then refused, and never reads those files.
- A run in another container that shares the folder's disk sees none of the first run's processes. The first then notices the new id within 200 ms, and may write a file of state before that.
- A store that does not answer `clean`'s read of the mark is taken to have none, since that is also how a store with no tables answers. `clean` then has only the note and the heartbeats to go by. `UnreadMarkTest` is expected to fail.

Tests: `LeftoversIT`, `AbandonedTest`, `NotedFaultsTest`.
