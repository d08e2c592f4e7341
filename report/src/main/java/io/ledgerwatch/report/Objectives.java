package io.ledgerwatch.report;

import io.ledgerwatch.audit.Outage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a plan asks of the store beyond safety. Each is null if it asks nothing. What nobody has a
 * record of never meets one.
 */
public record Objectives(@Nullable Duration maxOutage, @Nullable Duration maxP99) {
  public static final Objectives NONE = new Objectives(null, null);
  public static final String MAX_OUTAGE = "max_outage";
  public static final String MAX_P99 = "max_p99";

  /** {@code outages} are null if load never started. */
  List<Objective> judge(
      @Nullable List<Outage> outages, Recovery recovery, WorkerRecords.Extent extent) {
    List<Objective> all = new ArrayList<>();
    if (maxOutage != null) {
      all.add(outage(maxOutage.toMillis(), outages));
    }
    // If every host's own answers meet it, so do all together.
    if (maxP99 != null && extent != WorkerRecords.Extent.NO_WORKER) {
      all.add(
          p99(
              maxP99.toMillis() * 1000,
              recovery.calm(),
              recovery.recordsWhole() || extent == WorkerRecords.Extent.SOME_WORKERS));
    }
    return all;
  }

  /** A moment in which the harness offered nothing does not make two outages of one. */
  private static Objective outage(long limit, @Nullable List<Outage> outages) {
    if (outages == null) {
      return new Objective(MAX_OUTAGE, limit, null, false, "millis", "Load has not started.");
    }
    long longest = 0;
    long longestPossible = 0;
    long known = 0;
    long possible = 0;
    Outage last = null;
    for (Outage next : outages) {
      if (last == null || !next.continues(last)) {
        known = 0;
        possible = 0;
      }
      known += next.cause() == Outage.Cause.STORE ? next.millis() : 0;
      possible += next.cause() == Outage.Cause.HARNESS ? 0 : next.millis();
      longest = Math.max(longest, known);
      longestPossible = Math.max(longestPossible, possible);
      last = next;
    }
    String text =
        (longest == 0 ? "The store had no outage" : "The longest outage was " + Words.span(longest))
            + "; the limit is "
            + Words.span(limit)
            + ".";
    if (longest <= limit && longestPossible > limit) {
      text += " But no node can tell whether one lasted " + Words.span(longestPossible) + ".";
    }
    return new Objective(MAX_OUTAGE, limit, longest, longestPossible <= limit, "millis", text);
  }

  private static Objective p99(long limit, @Nullable Latency calm, boolean whole) {
    if (calm == null) {
      return new Objective(
          MAX_P99,
          limit,
          null,
          false,
          "micros",
          "No answer from outside faults and their recovery is on record.");
    }
    String text =
        "Outside faults, 99%% of answers took up to %s; the limit is %s.%s"
            .formatted(
                Words.micros(calm.p99Micros()),
                Words.micros(limit),
                whole ? "" : " But some workers' records are missing.");
    return new Objective(
        MAX_P99, limit, calm.p99Micros(), whole && calm.p99Micros() <= limit, "micros", text);
  }
}
