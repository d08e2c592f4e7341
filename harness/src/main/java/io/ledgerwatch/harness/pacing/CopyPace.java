package io.ledgerwatch.harness.pacing;

import io.ledgerwatch.harness.check.Stage;
import java.time.Duration;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Notices a copy that applies commits all the time and still falls further behind, as a subscriber
 * with one apply worker does. One that is down, stands still or lags by a fixed time is not outrun.
 */
final class CopyPace {
  private static final double BEHIND_SECONDS = 4;
  private static final double CAUGHT_UP_SECONDS = 2;
  private static final double SETTLING_SECONDS = 15;
  private static final double LEAST_SHARE = 0.7;
  private static final long SPAN_NANOS = Duration.ofSeconds(4).toNanos();

  /** A copy that shows no heartbeat for this long is not at work. */
  private static final long SILENCE_NANOS = Duration.ofSeconds(2).toNanos();

  /** Below this share of the time that passes, a copy is losing ground. */
  private static final double KEEPING_UP = 0.9;

  private final CommitCurve commits;
  private final long delayNanos;

  /** How far it had got at each recent step. */
  private final NavigableMap<Long, Long> reached = new TreeMap<>();

  private double allowed = Double.POSITIVE_INFINITY;

  CopyPace(CommitCurve commits, long delayNanos) {
    this.commits = commits;
    this.delayNanos = delayNanos;
  }

  /** The rate at which it would catch up, if it is being outrun; otherwise infinite. */
  double allowed() {
    return allowed;
  }

  void see(Stage history, long now) {
    Map.Entry<Long, Long> last = reached.lastEntry();
    if (last != null && last.getValue() == history.reachedAt()) {
      allowed = now - last.getKey() > SILENCE_NANOS ? Double.POSITIVE_INFINITY : allowed;
      return;
    }
    if (last != null && now - last.getKey() > SILENCE_NANOS) {
      reached.clear();
    }
    reached.put(now, history.reachedAt());
    Map.Entry<Long, Long> first = reached.floorEntry(now - SPAN_NANOS);
    if (first == null) {
      return;
    }
    reached.headMap(first.getKey()).clear();
    double span = (double) (now - first.getKey());
    double lag = (now - history.reachedAt() - delayNanos) / 1e9;
    boolean outrun =
        allowed < Double.POSITIVE_INFINITY
            ? lag > CAUGHT_UP_SECONDS
            : lag > BEHIND_SECONDS && history.reachedAt() - first.getValue() < KEEPING_UP * span;
    double applied = (commits.at(history.reachedAt()) - commits.at(first.getValue())) * 1e9 / span;
    double share = Math.max(LEAST_SHARE, 1 + (BEHIND_SECONDS - lag) / SETTLING_SECONDS);
    allowed = outrun ? applied * share : Double.POSITIVE_INFINITY;
  }
}
