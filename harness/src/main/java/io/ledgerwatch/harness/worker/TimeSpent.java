package io.ledgerwatch.harness.worker;

import java.util.Arrays;
import java.util.EnumMap;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.stream.Collectors;

/** Where a worker node's time goes: what its next round waits for, and what its rounds do. */
final class TimeSpent {
  /** Why no further round starts. */
  enum Hold {
    /** Load is paused, or has not begun. */
    PAUSE,
    /** The ordered rate is met. */
    RATE,
    READERS,
    /** As many attempts as are allowed are at the log or the store. */
    ANSWERS,
    /** No stream has a free receipt slot. */
    SLOTS
  }

  /** The steps of a round, in order. */
  enum Step {
    LOG,
    READ,
    COMMIT
  }

  private final Map<Hold, Long> heldNanos = new EnumMap<>(Hold.class);
  private final Map<Step, LongSummaryStatistics> stepNanos = new EnumMap<>(Step.class);
  private Hold hold = Hold.PAUSE;
  private long heldAt;

  TimeSpent(long now) {
    heldAt = now;
  }

  /** Notes what the next round waits for from now on. */
  void heldBy(Hold next, long now) {
    heldNanos.merge(hold, now - heldAt, Long::sum);
    hold = next;
    heldAt = now;
  }

  void took(Step step, long nanos) {
    times(step).accept(nanos);
  }

  /** A line for the node's log, which {@code tools/time_table} reads. Pauses are left out. */
  String describe() {
    String rounds =
        Arrays.stream(Step.values())
            .map(step -> figure(step, (long) times(step).getAverage()))
            .collect(Collectors.joining(" "));
    String holds =
        Arrays.stream(Hold.values())
            .filter(one -> one != Hold.PAUSE)
            .map(one -> figure(one, heldNanos.getOrDefault(one, 0L)))
            .collect(Collectors.joining(" "));
    return "Milliseconds of a mean round: %s; in which the next round waited for: %s"
        .formatted(rounds, holds);
  }

  private LongSummaryStatistics times(Step step) {
    return stepNanos.computeIfAbsent(step, first -> new LongSummaryStatistics());
  }

  private static String figure(Enum<?> name, long nanos) {
    return String.format(Locale.ROOT, "%s=%.1f", name.name().toLowerCase(Locale.ROOT), nanos / 1e6);
  }
}
