# An upgraded member of a throwaway MySQL group never rejoined

- **Found by** the model that mended `upgrade`, as it tried every throwaway store.
- **What happened.** The other members rejected the upgraded one as "aimed at another group", and the run was inconclusive, in 2 of 2 runs.
- **Cause.** The launcher lays the cluster out a second time to get the new release's commands, and each layout drew a random name for the group.
- **Fix.** The name follows from the run's folder and ports.
- **Test.** `LocalReplicasTest.aGroupThatIsLaidOutAgainForAnUpgradeIsTheSameGroup`.
- **Cost.** None. A group's primary of MySQL 8.4.2 left its group within 4 s, but was still stopping its plugin after 30 s, so it was killed then, as the report says.
