# A fleet missed a brief wrong read just after a range had lost all its readers

It was a known issue, left by the model that [made the load wait](fleet-load-ran-with-no-readers.md) for such a range. Workers went on for 1.5 s, and nobody read those commits back in time.

**Cause.** The readers of last resort wait 5 s, so that a late beat does not hand them dozens of areas.

**Fix.** After 0.75 s with no sign from a usual reader, each of them reads the new commits back, a part at a time. That counts as no reading and takes no area over, so a false alarm ends with the next sign. Each sign says which positions have been read. A copy with no past of its own has no list of commits to read back, and still waits for the takeover.

**Test.** `ReadersTest.aHiddenCommitIsCaughtThoughAllUsualReadersOfAFleetsAreaDieAsItIsMade`.

**Cost.** Signs go every 0.3 s, and not every 0.5 s.

**What was rejected.** A full takeover after 0.75 s would put a list of two seconds of changes on the lead auditor's core, whenever the first three readers of an area are lost together.
