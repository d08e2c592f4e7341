package io.ledgerwatch.harness.worker;

import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.wire.Loop;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;

/** What a worker node has seen that the lead auditor asks about. */
final class WorkerHealth {
  private static final int SIGNIFICANT_DIGITS = 2;

  /** A store that keeps every read waiting for this long is as good as out of reach. */
  private static final long MAX_SILENCE_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** A shorter time between two ticks under load is only a busy machine's. */
  private static final long LEAST_STANDSTILL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Loop loop;
  private final Histogram waitMicros = new Histogram(SIGNIFICANT_DIGITS);
  private RunState.Waits waits = RunState.Waits.NONE;
  private long answeredAt;
  private long ranAt;
  private long stoodNanos;
  private long stoodUntil;

  WorkerHealth(Loop loop) {
    this.loop = loop;
    answeredAt = loop.nanoTime() - MAX_SILENCE_NANOS;
    // What an earlier life of the node did is not known.
    ranAt = loop.nanoTime() - Long.MAX_VALUE / 2;
  }

  /** Notes that the workers carry load now. */
  void running() {
    long now = loop.nanoTime();
    if (now - ranAt > LEAST_STANDSTILL_NANOS) {
      stoodNanos = now - ranAt;
      stoodUntil = now;
    }
    ranAt = now;
  }

  Load.Standstill standstill() {
    long now = loop.nanoTime();
    return now - ranAt > LEAST_STANDSTILL_NANOS
        ? new Load.Standstill(TimeUnit.NANOSECONDS.toMillis(now - ranAt), 0)
        : new Load.Standstill(
            TimeUnit.NANOSECONDS.toMillis(stoodNanos),
            TimeUnit.NANOSECONDS.toMillis(now - stoodUntil));
  }

  void waited(long nanos, int transfers) {
    if (transfers > 0) {
      waitMicros.recordValueWithCount(TimeUnit.NANOSECONDS.toMicros(nanos), transfers);
    }
  }

  /** Ends one period of waits, which is then the one reported. */
  void endPeriod() {
    waits =
        new RunState.Waits(
            waitMicros.getValueAtPercentile(50),
            waitMicros.getValueAtPercentile(99),
            waitMicros.getMaxValue());
    waitMicros.reset();
  }

  void storeAnswered() {
    answeredAt = loop.nanoTime();
  }

  long storeSilentNanos() {
    return loop.nanoTime() - answeredAt;
  }

  boolean reachesStore() {
    return storeSilentNanos() < MAX_SILENCE_NANOS;
  }

  RunState.Waits waits() {
    return waits;
  }
}
