package io.ledgerwatch.harness.time;

import io.ledgerwatch.audit.Outage;
import io.ledgerwatch.audit.Outage.Cause;
import java.util.ArrayList;
import java.util.List;

/** Splits a gap between acknowledgements by whose doing it was. */
final class Causes {
  /** A shorter time with nothing asked of the store lies between two tries. */
  private static final long UNTRIED_MILLIS = 1000;

  /** So many pass between a commit and the last try that the harness may have had under way. */
  private static final long EDGE_MILLIS = Spans.LEAST_GAP_MILLIS;

  private Causes() {}

  /** {@code withheld} if the leader gave a reason of the harness's own for ordering no load. */
  static List<Outage> of(Gap gap, Effort effort, long now, boolean withheld) {
    List<Outage> outages = new ArrayList<>();
    long from = gap.from();
    for (Gap untried : gap.parts(effort.waitsForTheStore().gapsUntil(now), 1)) {
      boolean isLast = gap.to() - untried.to() < EDGE_MILLIS;
      boolean atAnEdge = isLast || untried.from() - gap.from() < EDGE_MILLIS;
      if (untried.millis() < (atAnEdge ? EDGE_MILLIS : UNTRIED_MILLIS)) {
        continue;
      }
      boolean ran = untried.parts(effort.offers().gapsUntil(now), UNTRIED_MILLIS).isEmpty();
      if (untried.from() - from >= EDGE_MILLIS) {
        add(outages, from, untried.from(), Cause.STORE);
        from = untried.from();
      }
      long to = isLast ? gap.to() : untried.to();
      if (to > from) {
        add(outages, from, to, ran || withheld ? Cause.HARNESS : Cause.UNKNOWN);
      }
      from = to;
    }
    if (from < gap.to()) {
      add(outages, from, gap.to(), Cause.STORE);
    }
    return outages;
  }

  /** Neighbours with one cause become one part, or they would pass for two outages. */
  private static void add(List<Outage> parts, long from, long to, Cause cause) {
    int last = parts.size() - 1;
    long start =
        last >= 0 && parts.get(last).cause() == cause ? parts.remove(last).atMillis() : from;
    parts.add(new Outage(start, to - start, cause));
  }
}
