package io.ledgerwatch.harness.lead;

import io.ledgerwatch.harness.time.Effort;
import io.ledgerwatch.harness.time.RunTime;
import io.ledgerwatch.harness.time.Spans;
import java.time.Duration;

/**
 * The latest long time in which this node kept trying to write to the store, and nothing committed.
 * It dates an outage that no worker was there to see, also one from before this node led.
 */
final class Blackout {
  /** Tries that are further apart do not vouch for the time between them. */
  private static final long APART_NANOS = Duration.ofSeconds(2).toNanos();

  /** Nor does a node that did not run for this long: the store may have answered it at once. */
  private static final long ASLEEP_NANOS = Duration.ofMillis(Spans.LEAST_GAP_MILLIS).toNanos();

  private final long leastNanos;
  private long awakeAt;
  private boolean trying;
  private long firstTry;
  private long lastTry;
  private long from;
  private long to;

  Blackout(long leastNanos) {
    this.leastNanos = leastNanos;
  }

  void awake(long now) {
    trying &= now - awakeAt < ASLEEP_NANOS;
    awakeAt = now;
  }

  void tried(long now) {
    awake(now);
    firstTry = trying && now - lastTry <= APART_NANOS ? firstTry : now;
    lastTry = now;
    trying = true;
    if (now - firstTry >= leastNanos) {
      from = firstTry;
      to = now;
    }
  }

  void committed(long now) {
    tried(now);
    trying = false;
  }

  Effort by(RunTime time) {
    return from == to ? Effort.NONE : Effort.tried(time.at(from), time.at(to));
  }
}
