# On MongoDB, the search of the past stalled the load and left balances unjudged

- **Found by** a model tester of the fix that had brought the search in.
- **What happened.** With `history = false` and linearizable reads, a sound run offered no load for 16.6 s of 25 s, and passed with 65 balances unjudged.
- **Cause.** `PastSearch` chose its positions by their distance alone. MongoDB's are a second times 2³² plus a counter, so nearly every distance lands on the end of an earlier second. A balance that came and went inside the last second was never met, and each such search made thousands of reads.
- **Fix.** The search also splits the gaps between its reads. It prefers recent gaps in which the rows or the heartbeat have changed, which leads it to the commits. Next come narrow gaps beside those changes. This takes turns with the old halving of strides, which is still the better way to find a balance that was undone at once among timestamps.
- **What failed.** With all splits before any halving, such a balance among timestamps took 2,117 reads. With 256 splits in every turn, one at the end of MongoDB's last second was not found, so later turns now get more. We did not take the tester's smallest change, to count these balances as unjudged, because the store can still be asked.
- **Test.** `PastSearchTest`, with counters, timestamps, and seconds with a counter. It failed before for the last kind.
- **What is left.** On two cores of a very busy machine, where a transfer took 1.5 s, the same plan offered no load for 1.7 s, but still left 62 balances unjudged. A search gives a balance up if one of its reads fails, or if it does not find one whose read took over 2 s. We did not trace which of the two it was.
- **Cost.** The search for a balance that never existed makes up to 9,216 more reads. It can still miss a balance that really was held, which bars a pass, if that was undone at once and no heartbeat or other change of the account is near it.
