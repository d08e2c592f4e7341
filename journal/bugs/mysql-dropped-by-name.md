# On MySQL and MariaDB, what a setup had made was dropped by name

**Found by** a model that read the journal. A table that someone made later under a listed name was dropped. The model that fixed it found that others' triggers went with the setup's tables, and that their views and foreign keys were left dangling. A run that was killed in its setup had listed nothing.

**Cause.** The list held only names, and was written at the end. Foreign keys were switched off for the drop, after a look at a catalog that hides other databases from the manual's login.

**Fix.** Tables get a mark in their comment, and other objects are listed with a hash of their definition, after each `CREATE`. The time of creation would not do: `OPTIMIZE` changes it, and it differs between members. It serves only for the lists of 0.4.0, and for a routine whose definition is hidden. Routines were first marked too, and `SharedGaleraIT` failed: Galera does not replicate `ALTER FUNCTION`. Every member is asked for others' objects, and the server checks foreign keys.

**What is left.** The object whose `CREATE` was under way when a run was killed is not known to be ours, so it stays, and the next run names it. The login cannot know of a view in a database that is hidden from it.

**Test.** `LedgersOnServers.allThatASetupMadeGoesAndWhatLaterTookItsNamesStays` and the four after it.
