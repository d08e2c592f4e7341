package io.ledgerwatch.harness.auditor;

import io.ledgerwatch.wire.Loop;
import io.ledgerwatch.wire.Method;
import io.ledgerwatch.wire.Network;
import io.ledgerwatch.wire.Out;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a busy node from looking dead. It runs on a loop that does nothing else. While a leader's
 * own loop is too busy to send updates, it tells the other candidates that the leader lives. It
 * also measures how late this process runs, for lack of cores or while it collects garbage, and
 * every wait for a silent node grows with that. Thread-safe.
 */
final class Pulse {
  /** A {@link LeadClaim}; answered with whether that leader is followed. */
  static final Method METHOD = new Method("audit.pulse");

  private static final Duration PERIOD = Duration.ofMillis(100);
  private static final long OVERDUE_NANOS = 2 * LeaderUpdate.PERIOD.toNanos();

  /** A process that stands still for this long was paused, and the world has moved on. */
  private static final long PAUSED_NANOS = Duration.ofSeconds(4).toNanos();

  /** A leader whose loop stands still for this long is stuck, and must give way. */
  private static final long STUCK_NANOS = Duration.ofSeconds(10).toNanos();

  /** The next stall may be this many times as long as the longest of late. */
  private static final int STALL_GROWTH = 6;

  private static final long MAX_PATIENCE_NANOS = Duration.ofSeconds(3).toNanos();
  private static final double FORGETTING_NANOS = Duration.ofSeconds(15).toNanos();

  private final Loop loop;
  private final Network network;
  private final List<String> others;
  private @Nullable LeadClaim claim;
  private long claimedAt;
  private long ranAt;
  private boolean paused;
  private double lateNanos;

  Pulse(Loop own, Network network, List<String> candidates) {
    loop = own;
    this.network = network;
    others = candidates.stream().filter(node -> !node.equals(network.self())).toList();
    ranAt = own.nanoTime();
    own.every(PERIOD, this::run);
  }

  /** Takes the claim of an update that has just gone out, or null when this node steps down. */
  synchronized void claimed(@Nullable LeadClaim latest) {
    claim = latest;
    claimedAt = loop.nanoTime();
  }

  /**
   * Takes the time between two ticks of the node's own loop, and says whether the node was away for
   * so long that what it knew of the lead is out of date.
   */
  synchronized boolean wasAway(long nanosSinceTick, Duration period) {
    boolean away = paused || loop.nanoTime() - ranAt > PAUSED_NANOS || nanosSinceTick > STUCK_NANOS;
    paused = false;
    ranLate(nanosSinceTick - period.toNanos());
    return away;
  }

  /** How much longer than usual this node may be silent, or may take to hear another. */
  synchronized long patienceNanos() {
    return Math.min(MAX_PATIENCE_NANOS, (long) (STALL_GROWTH * lateNanos));
  }

  private void run() {
    LeadClaim overdue = overdueClaim();
    if (overdue != null) {
      Out body = new Out().json(overdue);
      others.forEach(node -> loop.when(network.call(node, METHOD, body, PERIOD), (in, lost) -> {}));
    }
  }

  private synchronized @Nullable LeadClaim overdueClaim() {
    long now = loop.nanoTime();
    lateNanos *= Math.exp((ranAt - now) / FORGETTING_NANOS);
    ranLate(now - ranAt - PERIOD.toNanos());
    paused |= now - ranAt > PAUSED_NANOS;
    ranAt = now;
    long silent = now - claimedAt;
    return !paused && silent > OVERDUE_NANOS && silent < STUCK_NANOS ? claim : null;
  }

  private void ranLate(long nanos) {
    lateNanos = nanos > PAUSED_NANOS ? lateNanos : Math.max(lateNanos, (double) nanos);
  }
}
