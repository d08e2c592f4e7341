package io.ledgerwatch.harness.worker;

import java.util.Arrays;
import java.util.Locale;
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

  private final long[] heldNanos = new long[Hold.values().length];
  private final long[] stepNanos = new long[Step.values().length];
  private final long[] steps = new long[Step.values().length];
  private Hold hold = Hold.PAUSE;
  private long heldAt;

  TimeSpent(long now) {
    heldAt = now;
  }

  /** Notes what the next round waits for from now on. Pauses are not counted. */
  void heldBy(Hold next, long now) {
    heldNanos[hold.ordinal()] += hold == Hold.PAUSE ? 0 : now - heldAt;
    hold = next;
    heldAt = now;
  }

  void took(Step step, long nanos) {
    stepNanos[step.ordinal()] += nanos;
    steps[step.ordinal()]++;
  }

  /** A line for the node's log, which {@code tools/time_table} reads. */
  String describe() {
    String rounds =
        Arrays.stream(Step.values())
            .map(
                step ->
                    figure(step, stepNanos[step.ordinal()] / Math.max(1, steps[step.ordinal()])))
            .collect(Collectors.joining(" "));
    String holds =
        Arrays.stream(Hold.values())
            .filter(one -> one != Hold.PAUSE)
            .map(one -> figure(one, heldNanos[one.ordinal()]))
            .collect(Collectors.joining(" "));
    return "Milliseconds of a mean round: %s; in which the next round waited for: %s"
        .formatted(rounds, holds);
  }

  private static String figure(Enum<?> name, long nanos) {
    return String.format(Locale.ROOT, "%s=%.1f", name.name().toLowerCase(Locale.ROOT), nanos / 1e6);
  }
}
