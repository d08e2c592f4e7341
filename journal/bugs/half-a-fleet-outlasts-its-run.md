# Half a fleet outlasted its run, and drew the next night in

**Found by** a model tester of the fixes to fleets. If over a third of the hosts stood still until their run had ended, the next night's hosts joined them, and a sound store failed.

## The cause

The store's marker gave one answer, "not this run", both when the run had released the prefix and when the store had lost the marker.
A live run must go on in the second case, to report the loss, so the hosts' word overruled the marker in both.

## The fix

A marker that says that the run has ended is final: no node uses the store after it has seen one, and no host comes back.
A host with a new folder joins no run that the store disowns, in either way.

With the reference store there is no marker. A new folder beside a run that is at work cannot be told from a replaced host, and is taken for one. The store's disks are that run's own, so its verdict stays true.

A fleet that restarts whole and finds no marker is still refused, since `clean` leaves the same. It is now told that the store may have lost it.

## Tests

`EntranceTest.noNewHostJoinsHalfAFleetThatHasOutlastedItsRun` and `LeaseTest.noNumberOfHostsRenewsItOnceThePrefixHasBeenReleased`.
