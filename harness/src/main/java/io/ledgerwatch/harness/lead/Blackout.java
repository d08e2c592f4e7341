package io.ledgerwatch.harness.lead;

import io.ledgerwatch.harness.time.Effort;
import io.ledgerwatch.harness.time.RunTime;
import io.ledgerwatch.harness.time.Spans;
import java.time.Duration;

/**
 * The latest long time in which this node kept trying to write to the store, and nothing committed.
 * It dates an outage that no worker was there to see, also one from before this node led. A time is
 * long if it is far longer than the last write took, so that a slow link makes no outage.
 *
 * <p>It also keeps the latest stretch with no such time. That shows that another node, which blames
 * the store for a part of the stretch, was only cut off.
 */
final class Blackout {
  /** Tries that are further apart do not vouch for the time between them. */
  private static final long APART_NANOS = Duration.ofSeconds(2).toNanos();

  /** A shorter wait is no outage. A longer time in which the node did not run is no wait. */
  private static final long GAP_NANOS = Duration.ofMillis(Spans.LEAST_GAP_MILLIS).toNanos();

  private static final int USUAL_WRITES = 4;

  private final long reachNanos;
  private long leastNanos;
  private long awakeAt;
  private long sleptNanos;
  private boolean trying;
  private long firstTry;
  private long lastTry;
  private long from;
  private long to;
  private boolean wasServed;
  private long servedFrom;
  private long servedTo;

  /** A wait of {@code reachNanos} is long, however slow the writes before it were. */
  Blackout(long reachNanos) {
    this.reachNanos = reachNanos;
    leastNanos = reachNanos;
  }

  void awake(long now) {
    sleptNanos += now - awakeAt < GAP_NANOS ? 0 : now - awakeAt;
    awakeAt = now;
  }

  void tried(long now) {
    awake(now);
    if (!trying || now - lastTry > APART_NANOS) {
      firstTry = now;
      sleptNanos = 0;
    }
    lastTry = now;
    trying = true;
    if (now - firstTry - sleptNanos >= leastNanos) {
      from = firstTry;
      to = now;
    }
  }

  /** The adapter has declined a try itself, so the store was not asked. */
  void withheld() {
    trying = false;
  }

  void committed(long sentAt, long now) {
    tried(now);
    trying = false;
    leastNanos = Math.min(reachNanos, GAP_NANOS + USUAL_WRITES * (now - sentAt));
    boolean endsAWait = from != to && to == now;
    if (!wasServed || endsAWait || now - servedTo >= reachNanos) {
      servedFrom = now;
      servedTo = now;
    }
    wasServed = true;
    servedTo = sentAt - servedTo > 0 ? sentAt : servedTo;
  }

  Effort by(RunTime time) {
    Effort waited = from == to ? Effort.NONE : Effort.triedAlone(time.at(from), time.at(to));
    return servedFrom == servedTo
        ? waited
        : waited.plus(Effort.marked(time.at(servedFrom), time.at(servedTo)));
  }
}
