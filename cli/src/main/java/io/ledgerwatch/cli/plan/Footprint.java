package io.ledgerwatch.cli.plan;

import static io.ledgerwatch.cli.plan.Units.GB;
import static io.ledgerwatch.cli.plan.Units.MB;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * The memory and disk of one node: the limits of its heap, and an estimate of what it uses.
 *
 * @param youngBytes the part of the heap for new objects
 * @param liveBytes what the heap holds in a healthy run
 */
public record Footprint(long maxHeapBytes, long youngBytes, long liveBytes, long diskBytes) {
  private static final long OUTSIDE_HEAP = 90 * MB;

  /** With what is outside the heap, this keeps a node under 4 GB. */
  private static final long HEAP_CEILING = 3 * GB;

  private static final long RATE_PER_CORE = 25_000;

  /** A topic has five records of JSON for each transfer, with 2 to 10 KB in all. */
  private static final long LIGHT_READING = 2_000;

  private static final long ACCOUNT_BYTES = 24;
  private static final long HISTORY_BYTES_PER_TRANSFER = 80;
  private static final long LOG_BYTES_PER_TRANSFER = 90;
  private static final long UNVERIFIED_SECONDS = 6;

  /** The pin moves only at a snapshot, and those of a large bank are far apart. */
  private static final long ACCOUNTS_FOR_A_SECOND_PINNED = 5_000_000;

  private static final long MOST_SECONDS_PINNED = 40;
  private static final long CAPTURED_BYTES_PER_TRANSFER = 400;
  private static final int COPIES = 4;

  /** An auditor keeps about three snapshots of each copy, at a byte or two for a row. */
  private static final long KEPT_BYTES_PER_ROW = 5;

  /** The rows that one auditor has in hand as they came, of all copies together. */
  private static final long MOST_ROWS_IN_HAND = 12_000_000;

  /**
   * A collection stops its node, and with it every round. Its length follows what survives, so a
   * larger young heap makes the stops rarer and hardly longer. See journal/twice.md.
   */
  private static final long ROOMY_YOUNG_BYTES = 640 * MB;

  /** Such heaps are taken whole at the start, and together use about half of this for each. */
  private static final long MEMORY_FOR_A_ROOMY_NODE = 3 * GB;

  private static final long LEAST_ROOMY_SECONDS = 20;

  /** How hard a plan drives its nodes. */
  public enum Effort {
    LIGHT,
    HEAVY,
    FLAT_OUT
  }

  public static Effort effort(Plan plan) {
    long rate = rate(plan);
    if (rate > 150_000) {
      return Effort.FLAT_OUT;
    }
    return rate <= 10_000 && plan.bank().accounts() <= 500_000 ? Effort.LIGHT : Effort.HEAVY;
  }

  /**
   * The same for one node. A real store has one feed for all its copies, so a single auditor may do
   * the work that the auditors of a sharded store share.
   */
  public static Effort effort(Plan plan, Node node) {
    boolean alone = node.role() == Node.Role.AUDITOR && plan.store().traits().speed().oneFeed();
    boolean parsesMuch = node.role() == Node.Role.READER && rate(plan) > LIGHT_READING;
    return parsesMuch || (alone && rate(plan) > RATE_PER_CORE) ? Effort.FLAT_OUT : effort(plan);
  }

  /**
   * Whether a short run has enough transfers to repay optimising. An auditor does most for each.
   */
  public static boolean handlesMillions(Plan plan, Node node) {
    return rate(plan) * plan.duration().toSeconds()
        >= (node.role() == Node.Role.AUDITOR ? 4_000_000 : 8_000_000);
  }

  public static Footprint of(Plan plan, Node node) {
    Footprint roomy = of(plan, node, ROOMY_YOUNG_BYTES);
    boolean holdsUpRounds = node.role() != Node.Role.STORAGE || node.label().equals("primary");
    if (holdsUpRounds
        && roomy.youngBytes + 2 * roomy.liveBytes <= roomy.maxHeapBytes
        && hasMemoryToSpare(plan)) {
      return roomy;
    }
    long young =
        switch (effort(plan, node)) {
          case LIGHT -> 24 * MB;
          case HEAVY -> 96 * MB;
          case FLAT_OUT -> 256 * MB;
        };
    return of(plan, node, young);
  }

  /** Whether it has the large young heap, whose pages must be touched before the load begins. */
  public boolean isRoomy() {
    return youngBytes == ROOMY_YOUNG_BYTES;
  }

  public static long machineMemoryBytes() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
  }

  private static boolean hasMemoryToSpare(Plan plan) {
    int nodes =
        plan.harness().workerNodes()
            + plan.harness().auditors()
            + plan.store().shards()
            + 3 * (plan.harness().logGroups() + plan.store().commitGroups());
    return fillsOneMachine(plan)
        && plan.duration().toSeconds() >= LEAST_ROOMY_SECONDS
        && machineMemoryBytes() >= nodes * MEMORY_FOR_A_ROOMY_NODE;
  }

  private static boolean fillsOneMachine(Plan plan) {
    return plan.fleet() == null
        && Sizing.fillsOneMachine(plan.store().traits().speed().scalesOut(), plan.load().rate());
  }

  private static Footprint of(Plan plan, Node node, long young) {
    long unverified = rate(plan) * (UNVERIFIED_SECONDS + plan.harness().auditDelay().toSeconds());
    long logged = rate(plan) * plan.duration().toSeconds();
    int shards = node.role() == Node.Role.STORAGE ? plan.store().shards() : 1;
    long rows = plan.bank().accounts() * ACCOUNT_BYTES / shards;
    long budget = plan.store().historyBudgetBytes();
    long pinned =
        rate(plan)
            * Math.min(MOST_SECONDS_PINNED, plan.bank().accounts() / ACCOUNTS_FOR_A_SECOND_PINNED);
    long history = Math.min(budget, (unverified + pinned) * HISTORY_BYTES_PER_TRANSFER / shards);
    long logBytes = LOG_BYTES_PER_TRANSFER / plan.harness().logGroups() + 1;
    long logLimit = plan.harness().keepLog() ? Long.MAX_VALUE : 3 * GB;
    long workerBytes = LOG_BYTES_PER_TRANSFER / plan.harness().workerNodes() + 1;
    int readers = Math.max(1, plan.harness().auditors() - 1); // The leader reads nothing.
    long captured =
        Math.min(256 * MB, rate(plan) * UNVERIFIED_SECONDS * CAPTURED_BYTES_PER_TRANSFER / readers);
    // The commit log is kept back to the oldest checkpoint of a storage node.
    long commitLog = Math.max(GB, rate(plan) * 2400 / plan.store().commitGroups());
    return switch (node.role()) {
      case WORKER -> sized(plan, young, unverified * workerBytes, 2 * GB, 0);
      case LOG ->
          sized(plan, young, unverified * logBytes, 2 * GB, Math.min(logLimit, logged * logBytes));
      case AUDITOR -> sized(plan, young, snapshots(plan, readers) + captured, 2 * GB, 0);
      case COMMIT -> sized(plan, young, Math.min(256 * MB, rate(plan) * 2000), GB, commitLog);
      case GATEWAY -> sized(plan, young, 0, GB, 0);
      case STORAGE, FOLLOWER, READER, MEMBER ->
          sized(plan, young, rows + history, 2 * budget, 2 * (rows + history));
    };
  }

  private static long snapshots(Plan plan, int readers) {
    long rows = plan.bank().accounts() * COPIES / readers;
    return rows * KEPT_BYTES_PER_ROW
        + Math.min(rows, MOST_ROWS_IN_HAND) * (ACCOUNT_BYTES - KEPT_BYTES_PER_ROW);
  }

  /** The heap starts at what a healthy run holds, since it grows only by full collections. */
  public long firstHeapBytes() {
    return Math.min(
        maxHeapBytes, youngBytes + Math.max(youngBytes, liveBytes * (isRoomy() ? 4 : 3) / 2));
  }

  public long memoryBytes() {
    long used = Math.min(maxHeapBytes, youngBytes + liveBytes * 3 / 2);
    return OUTSIDE_HEAP + (isRoomy() ? firstHeapBytes() : used);
  }

  /** Whether what it must hold fits in its heap at all. */
  public boolean fits() {
    return youngBytes + liveBytes <= maxHeapBytes;
  }

  /** The slack is for records that pile up while faults hold the audit back. */
  private static Footprint sized(Plan plan, long young, long live, long slack, long disk) {
    Plan.Fleet fleet = plan.fleet();
    long ceiling = fleet == null ? HEAP_CEILING : fleet.memoryBytes() * 3 / 4;
    long wanted = young + 2 * live + Math.max(slack, 512 * MB);
    return new Footprint(Math.min(ceiling, wanted), young, live, disk + 32 * MB);
  }

  /**
   * What load starts from. On one machine a store that scales out carries twice the rate that heaps
   * are sized for, or more on a large one, and their slack covers that. With several commit groups,
   * only its cores bound a fleet.
   */
  static long likelyRate(Plan plan) {
    if (plan.fleet() != null && plan.store().commitGroups() > 1) {
      return 2 * cores(plan) * plan.store().traits().speed().topRatePerCore();
    }
    boolean outgrows = plan.fleet() == null && plan.store().traits().speed().scalesOut();
    return fillsOneMachine(plan) ? topRate(plan) * 5 / 2 : topRate(plan) * (outgrows ? 2 : 1);
  }

  /** A run is sized for no more than its cores could do at best. */
  static long rate(Plan plan) {
    return plan.load().rate() == 0 ? topRate(plan) : Math.min(topRate(plan), plan.load().rate());
  }

  private static long topRate(Plan plan) {
    StoreKind.Speed speed = plan.store().traits().speed();
    long top = speed.topRate() * Math.max(3, plan.store().commitGroups()) / 3;
    return Math.min(top, cores(plan) * speed.topRatePerCore());
  }

  static long cores(Plan plan) {
    Plan.Fleet fleet = plan.fleet();
    return fleet == null
        ? Runtime.getRuntime().availableProcessors()
        : (long) fleet.cores() * fleet.hosts().size();
  }
}
