# Throwaway Galera handed a path with an apostrophe to a shell

**Found by** a model tester, once. The model that fixed it saw state transfers fail under `it's`, a run hang under a backquote, and the installer fail under a backslash.

**Cause.** MariaDB itself writes its data folder into a command for `sh`, unescaped, and its scripts use `eval`.

**Fix.** Such a path is refused before any server starts. Another name under `/proc` was considered, but it changes with each restart, and the data folder is part of how a run tells servers apart.

**Test.** `LocalGaleraTest`.
