# A tenant's slot on a standby was fed the run's rows

Found by a model tester, on release 18. From release 16 a standby can have logical slots, and `Recipients` asked only the primary.
Every endpoint that answers is now asked.

Test: `OthersDataTest.aSlotOnAStandbyThatWouldBeFedTheRowsIsRefused`.
