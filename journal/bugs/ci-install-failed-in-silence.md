# CI's install step failed on a fresh machine, and said nothing

**Found** by a model that ran `.ci/run` on a new machine: three failures in three tries.

**Cause.** Only mongosh's own version was fixed. npm took the newest release of each package below it, and those no longer resolved. `--silent` hid the error, and machines that had an older install never ran the step.

**Fix.** `.ci/mongosh/package-lock.json` fixes every package by version and checksum, and names no download address. `npm ci` installs it and prints its errors. An install counts as done only once a copy of the lock stands beside it, so a changed lock or a broken install is installed again.

**Test.** `.ci/run` itself, with empty caches.
