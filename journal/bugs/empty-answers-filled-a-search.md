# Empty answers used up a search's room

Found by the simulation, when more reads changed its schedules. With no history and very little room, a torn commit was not named in 7 of 16 seeds, also before that change.

**Cause.** The search asks each of a window's slices for rows, and counted the framing of the empty answers against its room.

**Fix.** Only answers with changes count.

**Test.** `SearchCapSimulationTest.andIfTheStoreHasNoHistory`.

**Cost.** None.
