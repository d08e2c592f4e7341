package io.ledgerwatch.harness.worker;

import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Where a worker node's time goes: what its next round waits for, and what its rounds do. */
final class TimeSpent {
  /** The steps of a round, in order. */
  enum Step {
    LOG,
    READ,
    COMMIT
  }

  /**
   * A store that has committed nothing for so long as a round begins may be refusing everything.
   */
  private static final long UP_NANOS = Duration.ofSeconds(1).toNanos();

  private final Map<Holdup.Cause, Long> heldNanos = new EnumMap<>(Holdup.Cause.class);
  private final Map<Step, LongSummaryStatistics> stepNanos = new EnumMap<>(Step.class);
  private Holdup.Cause hold = Holdup.Cause.PAUSE;
  private long heldAt;
  private long attempts;
  private long commits;
  private long committedAt;
  private boolean failing;

  TimeSpent(long now) {
    heldAt = now;
    committedAt = now - UP_NANOS;
  }

  /** Notes what the next round waits for from now on. */
  void heldBy(Holdup.Cause next, long now) {
    heldNanos.merge(hold, now - heldAt, Long::sum);
    hold = failing && next != Holdup.Cause.PAUSE ? Holdup.Cause.OUTAGE : next;
    heldAt = now;
  }

  void took(Step step, long nanos) {
    times(step).accept(nanos);
  }

  /**
   * Takes a round that has ended.
   *
   * @param answered its attempts with a definite outcome; none if the round was given up
   */
  void ended(int answered, int committed, long begunAt, long now) {
    failing = answered == 0;
    committedAt = committed > 0 ? now : committedAt;
    if (begunAt - committedAt < UP_NANOS) {
      attempts += answered;
      commits += committed;
    }
  }

  Holdup holdup() {
    Holdup.Cause longest =
        Stream.of(
                Holdup.Cause.ANSWERS, Holdup.Cause.SLOTS, Holdup.Cause.READERS, Holdup.Cause.OUTAGE)
            .max(Comparator.comparingLong(this::nanos))
            .orElseThrow();
    long all =
        heldNanos.values().stream().mapToLong(nanos -> nanos).sum() - nanos(Holdup.Cause.PAUSE);
    return new Holdup(
        longest,
        (int) (100 * nanos(longest) / Math.max(1, all)),
        millis(Step.LOG),
        millis(Step.READ),
        millis(Step.COMMIT),
        (int) (100 * (attempts - commits) / Math.max(1, attempts)));
  }

  /** A line for the node's log, which {@code tools/time_table} reads. Pauses are left out. */
  String describe() {
    String rounds =
        Arrays.stream(Step.values())
            .map(step -> figure(step, (long) times(step).getAverage()))
            .collect(Collectors.joining(" "));
    String holds =
        Arrays.stream(Holdup.Cause.values())
            .filter(one -> one != Holdup.Cause.PAUSE)
            .map(one -> figure(one, nanos(one)))
            .collect(Collectors.joining(" "));
    return "Milliseconds of a mean round: %s; in which the next round waited for: %s"
        .formatted(rounds, holds);
  }

  private long nanos(Holdup.Cause cause) {
    return heldNanos.getOrDefault(cause, 0L);
  }

  private long millis(Step step) {
    return Math.round(times(step).getAverage() / 1e6);
  }

  private LongSummaryStatistics times(Step step) {
    return stepNanos.computeIfAbsent(step, first -> new LongSummaryStatistics());
  }

  private static String figure(Enum<?> name, long nanos) {
    return String.format(Locale.ROOT, "%s=%.1f", name.name().toLowerCase(Locale.ROOT), nanos / 1e6);
  }
}
