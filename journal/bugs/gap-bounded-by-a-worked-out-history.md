# Damage after a gap had bounds that began too late

**Found by** a sweep of seeds under the stricter oracle.

**How it showed.** With no history, a row was corrupted at 219 after a reseed. The bounds were (263, 264].

**Cause.** The row counted as right until another copy's last change to it. A history that is worked out from reads puts that change at the end of the stretch.

**Fix.** With no history, the bounds begin at the copy's last snapshot.

**Test.** `ReseedSchedule`, seed 37, in `GapSimulationTest`.

**Cost.** None that shows.
