package io.ledgerwatch.harness.reads;

import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.wire.Loop;
import java.util.concurrent.TimeUnit;

/**
 * Notices when a reader cannot read every row that is written in time. It then reads slices for a
 * while, because the load and the audit need the same cores, and a verdict rests on those.
 */
final class Strain {
  private static final long SLOW_NANOS = TimeUnit.MILLISECONDS.toNanos(120);
  private static final long FIRST_REST_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long LONGEST_REST_NANOS = TimeUnit.SECONDS.toNanos(16);

  /** One or two slow steps are usual when a reader takes over, or a copy catches up. */
  private static final int SLOW_STEPS = 3;

  /** A slow step with fewer changes is the store's doing, and slices would not help. */
  private static final int MANY_CHANGES = 4000;

  private final Loop loop;
  private final Slices usual;
  private final Slices thin;
  private final Runnable resting;
  private int slowSteps;
  private long restNanos;
  private long restsUntil;

  /** {@code resting} is run whenever a time of slices begins. */
  Strain(RunSpec spec, Loop loop, Runnable resting) {
    this.loop = loop;
    this.resting = resting;
    usual = new Slices(spec, false);
    thin = new Slices(spec, true);
    restsUntil = loop.nanoTime();
  }

  Slices slices() {
    return loop.nanoTime() - restsUntil < 0 ? thin : usual;
  }

  void stepped(int changes, long startedAt) {
    long now = loop.nanoTime();
    boolean slow = changes > MANY_CHANGES && now - startedAt > SLOW_NANOS && slices() == usual;
    slowSteps = slow ? slowSteps + 1 : 0;
    if (slowSteps >= SLOW_STEPS) {
      boolean again = now - restsUntil < LONGEST_REST_NANOS / 4;
      restNanos =
          Math.max(FIRST_REST_NANOS, again ? Math.min(2 * restNanos, LONGEST_REST_NANOS) : 0);
      restsUntil = now + restNanos;
      resting.run();
    }
  }
}
