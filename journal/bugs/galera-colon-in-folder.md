# A colon in the run's folder stopped a throwaway Galera cluster

Found by a model tester of the operator's tools, with a timestamp in `--out`.

`PATH` and MariaDB's `tmpdir` are lists, which the colon split. Both now name the member's folder as `/proc/PID/cwd`. A relative path would not do, as the server and its scripts change folders.

Test: `MariaIT.aClusterThatSyncsPassesThoughAllOfItsNodesCrash` runs in such a folder.
