package io.ledgerwatch.harness.time;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * The milliseconds since load first started, as one process knows them. Word of the time is always
 * a little old, so the latest time that any word implies is the truest, and this process's own
 * clock goes on from it. No two machines' clocks are compared. Thread-safe.
 */
public final class RunTime {
  public static final long UNKNOWN = -1;

  /** Word that moves the time on by more than this shows that earlier word had been waiting. */
  private static final long JUMP_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private static final long SETTLING_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final LongSupplier nanoTime;
  private final long madeAt;

  /** The run's time less this process's, by what was heard, and by what was suggested. */
  private long heard = Long.MIN_VALUE;

  private long suggested = Long.MIN_VALUE;
  private boolean sure;

  /** The later of those two after its last jump, and when that was. */
  private long steady = Long.MIN_VALUE;

  private long steadySince;
  private boolean settled;

  public RunTime(LongSupplier nanoTime) {
    this.nanoTime = nanoTime;
    madeAt = nanoTime.getAsLong();
  }

  /** Takes word that the time is at least this, or {@link #UNKNOWN}. */
  public synchronized void hear(long millis) {
    heard = later(heard, millis);
    settle(millis);
  }

  /**
   * The same, for word that may rest on a wall clock. It counts only until {@link #confirm}: where
   * every node has been dead, nothing else tells for how long.
   */
  public synchronized void suggest(long millis) {
    suggested = later(suggested, millis);
    settle(millis);
  }

  /** Notes that load has run by the time that was heard. */
  public synchronized void confirm() {
    sure = true;
  }

  /** Whether all that was heard may have come from a disk. */
  public synchronized boolean mayBeStale() {
    return !sure && suggested == Long.MIN_VALUE;
  }

  /**
   * Whether later word has borne the time out. A process that starts on busy cores takes up its
   * first words seconds after they were sent. One that is older than the load has no such backlog.
   */
  public synchronized boolean isSettled() {
    return settled;
  }

  /** By what was heard alone; {@link #UNKNOWN} if nothing was. */
  public long now() {
    return at(nanoTime.getAsLong());
  }

  /** The same, at a moment of this process's clock. */
  public synchronized long at(long nanos) {
    return by(heard, nanos);
  }

  /** The time now, with what was suggested. */
  public synchronized long best() {
    return by(sure ? heard : Math.max(heard, suggested), nanoTime.getAsLong());
  }

  private void settle(long millis) {
    if (settled || millis == UNKNOWN) {
      return;
    }
    long now = nanoTime.getAsLong();
    long offset = Math.max(heard, suggested);
    boolean isOlderThanTheLoad = steady == Long.MIN_VALUE && offset <= 0;
    if (steady == Long.MIN_VALUE || offset - steady > JUMP_NANOS) {
      steady = offset;
      steadySince = now;
    }
    settled = isOlderThanTheLoad || now - steadySince >= SETTLING_NANOS;
  }

  private long later(long offset, long millis) {
    return millis == UNKNOWN
        ? offset
        : Math.max(offset, TimeUnit.MILLISECONDS.toNanos(millis) - (nanoTime.getAsLong() - madeAt));
  }

  private long by(long offset, long nanos) {
    return offset == Long.MIN_VALUE
        ? UNKNOWN
        : Math.max(0, TimeUnit.NANOSECONDS.toMillis(nanos - madeAt + offset));
  }
}
