package io.ledgerwatch.harness.facts;

import io.ledgerwatch.audit.Outage;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The latest and the longest outages that are settled, in order. The clock has those that are not,
 * and launchers keep them all.
 */
public record Outages(List<Outage> all) implements Part<Outages> {
  public static final Outages NONE = new Outages(List.of());

  private static final int LATEST = 400;
  private static final int LONGEST = 100;
  private static final long SLICE_MILLIS = 600_000;

  private static final Comparator<Outage> ORDER =
      Comparator.comparingLong(Outage::atMillis)
          .thenComparingLong(Outage::millis)
          .thenComparing(Outage::cause);

  /** All that these facts have, settled or not. */
  public static List<Outage> of(Facts facts) {
    return facts.part(NONE).with(facts.clock());
  }

  /** These, and those that are not settled. */
  public List<Outage> with(RunClock clock) {
    return kept(Stream.concat(all.stream(), clock.outages().stream()));
  }

  /** The time from which a list that {@link #of} gave lacks none. */
  public static long wholeFrom(List<Outage> known) {
    return known.size() < LATEST + LONGEST ? 0 : known.get(LONGEST).atMillis();
  }

  @Override
  public Outages merge(Outages other) {
    return equals(other)
        ? this
        : new Outages(kept(Stream.concat(all.stream(), other.all.stream()).sorted(ORDER)));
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

  private static List<Outage> kept(Stream<Outage> inOrder) {
    List<Outage> all = Stoppages.once(inOrder, Outage::atMillis, Outage::millis);
    int older = Math.max(0, all.size() - LATEST);
    return Stream.concat(
            all.stream()
                .limit(older)
                .sorted(Comparator.comparingLong(Outage::millis).reversed())
                .limit(LONGEST)
                .sorted(ORDER),
            all.stream().skip(older))
        .toList();
  }
}
