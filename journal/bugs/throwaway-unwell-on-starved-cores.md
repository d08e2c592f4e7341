# On starved cores a throwaway MongoDB or Patroni cluster stays unwell

- **Found by** campaigns before 0.4.0, in three seeds of about a hundred. **Still open.**
- **How it shows.** The cluster does not get well after a fault, and the run is inconclusive.
- **Tried.** Four MongoDB seeds of 15 s on four cores that a sharded cluster and a whole test suite shared, where the median commit took over a second. They had kills, power losses, a pause, an isolation and a slowed node, and all passed. Patroni was not tried.
- **Test.** None, as the cause is not known.
