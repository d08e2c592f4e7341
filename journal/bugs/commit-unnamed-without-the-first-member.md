# A commit went unnamed when the first member left

**Found by** a model that read the journal and the limits in the manual.

**How it showed.** With own positions and no history, an applied abort had only bounds if the first member went during the search.

**Cause.** Only that member was asked where the commit lay.

**Fix.** The other members are asked then, and the entry names one's own version.

**Test.** `FirstMemberGoneSimulationTest`.

**Cost.** None that shows.
