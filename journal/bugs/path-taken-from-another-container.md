# A run in another container took a live run's path

**Found by** the model that moved [a run's claims out of its folder](../ownership-outside-the-folder.md), by reading. Throwaway servers reach their folders by name, so they could write into the new run's.

**Cause.** Once the folder was deleted, only the first run's processes showed that the path was in use, and a container sees none of those.

**Fix.** The containers still share some folder above it, if only the volume's root. A run holds a shared lock on one byte of each, chosen by a hash of the rest of its path, and a new run asks for those locks. It stops at its own mount, beyond which the same path may be another folder.

A folder takes no exclusive lock, so a conflict shows only through `F_OFD_GETLK`. Java 17 and `flock` lack that call, and `/proc/locks` hides other containers' locks. JNA makes it. A first version started a Perl script, and did nothing where there was no Perl.

JNA would unpack its native part into a temporary folder, and so fail every run where those are `noexec`. The build unpacks it beside the jars.

**Test.** `PathLockTest`, whose first run has no programs on its path. It replaces an expected failure in `ThrowawayMembersTest`, which made the second folder by hand, and so went round the refusal.

**Cost.** A library of 2 MB, which each run loads once.
