package io.ledgerwatch.cli.plan;

/**
 * The counts of nodes that a plan gets when it gives none. They follow from the plan alone, so
 * every host of a fleet works out the same.
 *
 * @param rate as in the plan: 0 is as many as possible
 * @param hosts 0 for a run on one machine
 */
record Sizing(long accounts, int workers, long rate, int hosts) {
  private static final int SMALL_RATE = 10_000;

  int shards() {
    if (accounts <= 200_000 && rate > 0 && rate <= SMALL_RATE) {
      return 1;
    }
    return Math.max(2, each(accounts, hosts == 0 ? 10_000_000 : 5_000_000));
  }

  /** The hosts to leave to a store: three for its commits, and four copies of each shard. */
  static int storeNodes(int shards) {
    return 3 + 4 * shards;
  }

  int auditors() {
    return Math.max(3, each(accounts, hosts == 0 ? 10_000_000 : 2_000_000));
  }

  /**
   * Two at least, so that one can take up the load of the other. A fleet gives workers its spare
   * hosts, up to two in five.
   */
  int workerNodes(int otherNodes) {
    int forRate = rate == 0 ? 6 : Math.max(2, each(rate, SMALL_RATE));
    int wanted =
        hosts == 0
            ? Math.min(forRate, 6)
            : Math.max(Math.min(forRate, hosts), Math.min(hosts - otherNodes, hosts * 2 / 5));
    return Math.min(workers, Math.max(2, wanted));
  }

  int logGroups(int workerNodes) {
    return each(workerNodes, 32);
  }

  /** A commit leader takes the messages of a few dozen worker nodes, and no more. */
  int gateways(int workerNodes) {
    return workerNodes <= 32 ? 0 : each(workerNodes, 20);
  }

  private static int each(long amount, long perNode) {
    return (int) ((amount + perNode - 1) / perNode);
  }
}
