package io.ledgerwatch.harness.check;

import io.ledgerwatch.harness.Roster;
import io.ledgerwatch.harness.RunSpec;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.List;

/** The time from one snapshot of all accounts to the next. */
public final class SnapshotPeriod {
  private static final long MIN_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long MAX_NANOS = Duration.ofMillis(4500).toNanos();
  private static final long NANOS_PER_ACCOUNT = 1000;

  /** At this pace snapshots take about a fifth of a slow core. */
  private static final long NANOS_PER_ROW_READ = 1400;

  /** Damage at rest waits for the next snapshot and for its reading, and is to be named in 10 s. */
  private static final long AIM_NANOS = Duration.ofSeconds(7).toNanos();

  /** It must be reported in 30 s. */
  public static final Duration PROMISE = Duration.ofSeconds(24);

  private final long usual;
  private long nanos;
  private long readingNanos;
  private long latestNanos;

  SnapshotPeriod(RunSpec spec, int copies) {
    long accounts = spec.bank().accounts();
    long forBank = Math.max(MIN_NANOS, Math.min(MAX_NANOS, accounts * NANOS_PER_ACCOUNT));
    // A large run must still have cores to spare when it has lost a third of its readers.
    int readers = Roster.of(spec).relayed().size();
    long forReaders = readers == 0 ? 0 : accounts * copies / readers * NANOS_PER_ROW_READ;
    usual = Math.max(forBank, Math.min(PROMISE.toNanos() / 2, forReaders));
    nanos = usual;
  }

  /**
   * Only a snapshot that every copy takes verifies anything, so a copy that is done gives the
   * others half its own time to finish. After that it goes on alone.
   */
  boolean isOver(long passedNanos, Collection<CopyAudit> copies) {
    if (passedNanos >= nanos && copies.stream().anyMatch(CopyAudit::wantsToOverlap)) {
      return true;
    }
    List<Long> done =
        copies.stream().filter(copy -> !copy.owesSnapshot()).map(CopyAudit::snapshotNanos).toList();
    if (done.isEmpty() || passedNanos < nanos) {
      return false;
    }
    long took = Collections.min(done);
    return done.size() == copies.size()
        || passedNanos >= Math.min(took * 3 / 2, PROMISE.toNanos() - took);
  }

  /** The period if it is longer than usual, and otherwise 0. */
  public long spacedNanos() {
    long apart = Math.max(nanos, latestNanos);
    return apart > usual ? apart : 0;
  }

  /**
   * While the load is below the plan's, snapshots are read for a quarter of the time if that meets
   * the aim, and for half of it if that keeps the promise.
   */
  public void adapt(boolean loadIsHeldBack, long latestNanos) {
    this.latestNanos = latestNanos;
    // What a reading takes beyond the quickest is time in a queue, which a lower rate cures.
    readingNanos =
        readingNanos == 0 || (latestNanos > 0 && latestNanos < readingNanos)
            ? latestNanos
            : readingNanos;
    long roomy =
        Math.max(
            Math.min(4 * readingNanos, AIM_NANOS - readingNanos),
            Math.min(2 * readingNanos, PROMISE.toNanos() - readingNanos));
    nanos = loadIsHeldBack ? Math.max(usual, roomy) : usual;
  }
}
