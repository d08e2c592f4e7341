package io.ledgerwatch.report;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How the store served through a run's faults.
 *
 * @param recordsWhole whether the workers' records hold the run's commits. Without that no recovery
 *     is timed
 * @param calm outside faults and their recovery; null if no answer is known from then
 * @param unprovokedOutageMillis the longest outage by the store that began during no fault
 * @param kinds of all faults, also of those that the report does not list
 * @param stretches the latency over time
 */
public record Recovery(
    boolean recordsWhole,
    @Nullable Latency calm,
    long unprovokedOutageMillis,
    List<OfKind> kinds,
    List<Stretch> stretches) {
  public static final Recovery NONE = new Recovery(false, null, 0, List.of(), List.of());

  /**
   * The faults of one {@link AppliedFault#kind}.
   *
   * @param longestRecoveredMillis of those after which the rate came back; null if there are none
   * @param latency during them and their recovery
   */
  public record OfKind(
      String kind,
      int faults,
      long medianOutageMillis,
      long longestOutageMillis,
      @Nullable Long longestRecoveredMillis,
      int notRecovered,
      @Nullable Latency latency) {}

  /** The answers to the transfers that were sent in some time. */
  public record Stretch(
      long fromMillis, long toMillis, long medianMicros, long p99Micros, long maxMicros) {}
}
