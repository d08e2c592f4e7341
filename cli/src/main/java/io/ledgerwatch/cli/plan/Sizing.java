package io.ledgerwatch.cli.plan;

/**
 * The counts of nodes that a plan gets when it gives none. In a fleet they follow from the plan
 * alone, so every host works out the same.
 *
 * @param rate as in the plan: 0 is as many as possible
 * @param hosts 0 for a run on one machine
 * @param scalesOut whether the store grows with the run, so that more hosts can carry more load
 */
record Sizing(long accounts, int workers, long rate, int hosts, boolean scalesOut) {
  static final int MOST_COMMIT_GROUPS = 32;

  private static final int SMALL_RATE = 10_000;
  private static final int LARGE_MACHINE_CORES = 24;

  /** Worker nodes that a rate alone asks for. More would share cores, and send smaller rounds. */
  private static final int MOST_FOR_A_RATE = 6;

  /** Each node has compilers and writers of its own, which on few cores starve the audit. */
  private static final int CORES_PER_WORKER_NODE = 2;

  /** Beyond this many, some primaries are a third hop from the commit leader. */
  private static final int MOST_SHARDS_FOR_SPEED = 8;

  private static final int MOST_LOG_GROUPS_FOR_SPEED = 16;

  // A fast fleet is sized for its rate, and packs a large bank more tightly to leave room for that.
  private static final int FASTEST_FLEET = 2_500_000;
  private static final int RATE_PER_HOST = 5000;
  private static final int RATE_PER_SHARD = 50_000;
  private static final int RATE_PER_WORKER_NODE = 62_500;
  private static final int RATE_PER_LOG_GROUP = 250_000;
  private static final int MOST_ACCOUNTS_PER_SHARD = 40_000_000;
  private static final int MOST_ACCOUNTS_PER_AUDITOR = 25_000_000;
  private static final int RATE_PER_COMMIT_GROUP = 200_000;

  /** Whether one large machine is to be filled. On a small one, more nodes only cost more. */
  private boolean fillsOneMachine() {
    return hosts == 0 && fillsOneMachine(scalesOut, rate);
  }

  static boolean fillsOneMachine(boolean scalesOut, long rate) {
    return scalesOut && rate == 0 && cores() >= LARGE_MACHINE_CORES;
  }

  private static int cores() {
    return Runtime.getRuntime().availableProcessors();
  }

  int shards() {
    if (isFastFleet()) {
      return Math.max(each(fleetRate(), RATE_PER_SHARD), each(accounts, MOST_ACCOUNTS_PER_SHARD));
    }
    boolean small = accounts <= 200_000 && rate > 0 && rate <= SMALL_RATE;
    int forRows = small ? 1 : Math.max(2, each(accounts, hosts == 0 ? 10_000_000 : 5_000_000));
    int forOneMachine = fillsOneMachine() ? 4 : 0;
    // Four copies of each give the storage nodes a little under a third of a fleet.
    int forFleet = scalesOut ? Math.min(MOST_SHARDS_FOR_SPEED, (hosts + 6) / 14) : 0;
    return Math.max(forRows, Math.max(forOneMachine, forFleet));
  }

  /** What a fleet is sized for: the plan's rate, as far as its hosts could carry that. */
  private long fleetRate() {
    long most = scalesOut ? Math.min(FASTEST_FLEET, hosts * RATE_PER_HOST) : 0;
    return rate == 0 ? most : Math.min(rate, most);
  }

  private boolean isFastFleet() {
    return fleetRate() > RATE_PER_COMMIT_GROUP;
  }

  /** With several, the first carries no rows. One alone does as much as two carriers are given. */
  int commitGroups() {
    int carriers = each(fleetRate(), RATE_PER_COMMIT_GROUP);
    return carriers > 2 ? 1 + carriers : 1;
  }

  /** The hosts to leave to a store: three for each commit group, and four copies of each shard. */
  static int storeNodes(int shards, int commitGroups) {
    return 3 * commitGroups + 4 * shards;
  }

  int auditors() {
    if (isFastFleet()) {
      return Math.max(3, each(accounts, MOST_ACCOUNTS_PER_AUDITOR));
    }
    return Math.max(fillsOneMachine() ? 5 : 3, each(accounts, hosts == 0 ? 10_000_000 : 2_000_000));
  }

  /**
   * Two at least, so that one can take up the load of the other. A fleet gives workers its spare
   * hosts, up to two in five. Log nodes and gateways are not among {@code otherNodes}.
   */
  int workerNodes(int otherNodes) {
    if (isFastFleet()) {
      return Math.min(workers, each(fleetRate(), RATE_PER_WORKER_NODE));
    }
    // A store that scales out takes a round whole. Any other needs the connections of more nodes.
    int ofANode = scalesOut && hosts == 0 ? RATE_PER_WORKER_NODE : SMALL_RATE;
    int forRate = rate == 0 ? MOST_FOR_A_RATE : Math.min(MOST_FOR_A_RATE, each(rate, ofANode));
    int spare = hosts - otherNodes - 3 * Math.max(1, logGroupsForSpeed());
    spare -= gateways(spare);
    int wanted =
        hosts == 0
            ? (fillsOneMachine()
                ? MOST_FOR_A_RATE
                : Math.min(forRate, cores() / CORES_PER_WORKER_NODE))
            : Math.max(Math.min(forRate, hosts), Math.min(spare, hosts * 2 / 5));
    return Math.min(workers, Math.max(2, wanted));
  }

  int logGroups(int workerNodes) {
    return Math.max(each(workerNodes, 32), Math.min(workerNodes, logGroupsForSpeed()));
  }

  private int logGroupsForSpeed() {
    if (isFastFleet()) {
      return Math.max(
          each(fleetRate(), RATE_PER_LOG_GROUP), Math.min(MOST_LOG_GROUPS_FOR_SPEED, hosts / 30));
    }
    return scalesOut ? Math.min(MOST_LOG_GROUPS_FOR_SPEED, hosts / 25) : 0;
  }

  /** Auditors get every host that is left, unless they would only add to a real store's readers. */
  int auditors(int otherNodes) {
    return Math.max(auditors(), scalesOut ? Math.min(PlanReader.MAX_NODES, hosts - otherNodes) : 0);
  }

  /** A commit leader takes the messages of a few dozen worker nodes, and no more. */
  int gateways(int workerNodes) {
    return workerNodes <= Math.max(32, each(fleetRate(), RATE_PER_WORKER_NODE))
        ? 0
        : each(workerNodes, 10);
  }

  private static int each(long amount, long perNode) {
    return (int) ((amount + perNode - 1) / perNode);
  }
}
