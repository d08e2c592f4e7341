# A run in another container took a live run's path

**Found by** the model that moved [a run's claims out of its folder](../ownership-outside-the-folder.md), by reading. Throwaway servers reach their folders by name, so they could write into the new run's.

**Cause.** Once the folder was deleted, only the first run's processes showed that the path was in use, and a container sees none of those.

**Fix.** The containers still share some folder above it, if only the volume's root. A run holds a shared lock on one byte of each, chosen by a hash of the rest of its path, and a new run asks for those locks. It stops at its own mount, beyond which the same path may be another folder.

A folder takes no exclusive lock, so a conflict shows only through `F_OFD_GETLK`. Java 17 and `flock` lack that call, and `/proc/locks` hides other containers' locks. A few lines of Perl make it. Without Perl, the bug stays.

**Test.** `PathLockTest`.

**Cost.** One idle process for each run.
