# A starved auditor's own delay was an outage of the store

- **Found by** a model that traced outages which were off on starved cores.
- **How it showed.** In the simulation, every node ran for 3 ms in each 1.5 s. A store that was never out got outages of 3 s.
- **Cause.** Workers count a wait in their own ticks. An auditor took any two tries within 2 s as proof that the store had kept it waiting between them.
- **Fix.** `Blackout` blames the store only once its node has waited 2.5 s while it ran.
- **A regression.** At first it started over after each sleep. A model tester showed that an auditor which stood still for 0.7 s in every 2 s then missed a real outage of 20 s. `BlackoutTest` has that case.
- **Test.** `OutageSimulationTest.norDoesAWholeHarnessThatIsStarved`.
