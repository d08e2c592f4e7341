package io.ledgerwatch.harness.reads;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Bounds the cost of reading an area by the load that is measured on it. Every receipt is always
 * read back, so no hidden commit is passed over. Under a heavy load each step takes only one slice
 * of a partition's accounts, in turn, and at most {@link #MOST} steps take them all.
 */
public final class Slices {
  /** Up to so many changes a second, which 64,000 transfers make, every one is read back. */
  private static final long FULL_RATE = 192_000;

  private static final int MOST = 16;
  private static final long MEASURED_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A reader that takes over lists up to two seconds at once, and may not have measured yet. */
  private static final int SECONDS_IN_A_LIST = 3;

  private static final int LEAST_IN_A_LIST = 1 << 18;
  private static final long SLOW_NANOS = TimeUnit.MILLISECONDS.toNanos(120);

  /** With the thinnest slices a step may take longer, and still find a fault of a second. */
  private static final long SLOW_AT_MOST_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  /** The time that the leader has to lower the load, before a reader that is behind reads less. */
  private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(8);

  private static final long FIRST_REST_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long LONGEST_REST_NANOS = TimeUnit.SECONDS.toNanos(16);

  /** One or two slow steps are usual when a reader takes over, or a copy catches up. */
  private static final int SLOW_STEPS = 3;

  /** A slow step with fewer changes is the store's doing, and slices would not help. */
  static final int MANY_CHANGES = 4000;

  static final KeyRange BEYOND_THE_ACCOUNTS =
      new KeyRange(Keys.of(Keys.RECEIPTS, 0), KeyRange.ALL.to());

  private final KeyRange accounts;
  private final LongSupplier nanoTime;
  private final long slowNanos;
  private long rate;
  private long measured;
  private long measuredFrom;
  private int slowSteps;
  private long keptUpAt;
  private long restNanos;
  private long restsUntil;

  /**
   * In a fleet a call waits for a machine's one core, and two calls take as long as a slow step
   * does elsewhere. Thinner slices would not quicken those, and would only read less.
   */
  Slices(KeyRange accounts, boolean fleet, LongSupplier nanoTime) {
    slowNanos = fleet ? SLOW_AT_MOST_NANOS : SLOW_NANOS;
    this.accounts = accounts;
    this.nanoTime = nanoTime;
    measuredFrom = nanoTime.getAsLong();
    restsUntil = measuredFrom;
    keptUpAt = measuredFrom;
  }

  /** Whether a load of so many transfers a second is read back in slices. */
  public static boolean areNeededAt(long rate) {
    return 3 * rate > FULL_RATE;
  }

  /**
   * Into how many slices the accounts are cut now. A reader that cannot keep up, though it has
   * asked for less load, takes the thinnest for a while: the load and the audit need the same
   * cores.
   */
  int count() {
    long wanted = Math.max(0, rate - 1) / FULL_RATE + 1;
    return nanoTime.getAsLong() - restsUntil < 0 ? MOST : (int) Math.min(wanted * wanted, MOST);
  }

  /** Whether its steps keep being slow, and less load might quicken them. */
  boolean isBehind() {
    return slowSteps >= SLOW_STEPS && nanoTime.getAsLong() - keptUpAt > MEASURED_NANOS;
  }

  /** The changes a second in this area, as last measured. */
  long rate() {
    return rate;
  }

  /** Takes the rate that the area's last reader measured, until this one has its own. */
  void presume(long theirs) {
    rate = theirs;
  }

  /** About how many changes the load makes in this area in some time. */
  long changesIn(long nanos) {
    return rate * TimeUnit.NANOSECONDS.toMillis(nanos) / 1000;
  }

  /** Where a list of changes is cut. A copy that catches up lists more than is worth reading. */
  int mostChanges() {
    return (int) Math.max(LEAST_IN_A_LIST, Math.min(SECONDS_IN_A_LIST * rate, 1 << 22));
  }

  /** The ranges of a partition that a step looks at. */
  List<KeyRange> of(KeyRange partition, int count, long step) {
    KeyRange own = partition.intersect(accounts).orElse(null);
    if (count == 1 || own == null) {
      return List.of(partition);
    }
    long size = own.to() - own.from();
    long width = (size - 1) / count + 1;
    long from = own.from() + step % ((size - 1) / width + 1) * width;
    return Stream.concat(
            Stream.of(new KeyRange(from, Math.min(from + width, own.to()))),
            partition.intersect(BEYOND_THE_ACCOUNTS).stream())
        .toList();
  }

  /** Takes a step that was made with so many slices, and whose last one ended at that time. */
  void stepped(int count, long ofAccounts, long others, long startedAt) {
    long now = nanoTime.getAsLong();
    measured += ofAccounts * count + others;
    if (now - measuredFrom >= MEASURED_NANOS) {
      rate = measured * MEASURED_NANOS / (now - measuredFrom);
      measured = 0;
      measuredFrom = now;
    }
    boolean slow =
        count < MOST
            ? ofAccounts > MANY_CHANGES && now - startedAt > slowNanos
            : ofAccounts + others > MANY_CHANGES && now - startedAt > SLOW_AT_MOST_NANOS;
    slowSteps = slow ? slowSteps + 1 : 0;
    keptUpAt = slow ? keptUpAt : now;
    boolean again = restNanos > 0 && now - restsUntil < LONGEST_REST_NANOS / 4;
    if (slowSteps >= SLOW_STEPS && count < MOST && (again || now - keptUpAt > PATIENCE_NANOS)) {
      restNanos =
          Math.max(FIRST_REST_NANOS, again ? Math.min(2 * restNanos, LONGEST_REST_NANOS) : 0);
      restsUntil = now + restNanos;
    }
  }
}
