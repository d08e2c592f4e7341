package io.ledgerwatch.harness.facts;

import io.ledgerwatch.audit.Outage;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The longest outages that are settled, in order. The clock has those that are not. */
public record Outages(List<Outage> all) implements Part<Outages> {
  public static final Outages NONE = new Outages(List.of());

  private static final int MOST = 500;
  private static final long SLICE_MILLIS = 600_000;

  private static final Comparator<Outage> ORDER =
      Comparator.comparingLong(Outage::atMillis)
          .thenComparingLong(Outage::millis)
          .thenComparing(Outage::cause);

  /** All that these facts have, settled or not. */
  public static List<Outage> of(Facts facts) {
    return longest(Stream.concat(facts.part(NONE).all.stream(), facts.clock().outages().stream()));
  }

  @Override
  public Outages merge(Outages other) {
    return equals(other)
        ? this
        : new Outages(longest(Stream.concat(all.stream(), other.all.stream()).sorted(ORDER)));
  }

  /** A new outage makes only the last few minutes travel. */
  @Override
  public List<Outages> slices() {
    long latest = all.isEmpty() ? 0 : all.get(all.size() - 1).atMillis() / SLICE_MILLIS;
    return all.stream()
        .collect(Collectors.partitioningBy(one -> one.atMillis() / SLICE_MILLIS == latest))
        .values()
        .stream()
        .map(Outages::new)
        .toList();
  }

  private static List<Outage> longest(Stream<Outage> inOrder) {
    return Stoppages.once(inOrder, Outage::atMillis, Outage::millis).stream()
        .sorted(Comparator.comparingLong(Outage::millis).reversed())
        .limit(MOST)
        .sorted(ORDER)
        .toList();
  }
}
