package io.ledgerwatch.harness.facts;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The last acknowledged write to each row with which a node probes the store. Each row counts up.
 * There are at most 32 for each node that may lead.
 */
public record Markers(Map<Long, Written> byKey) implements Part<Markers> {
  public static final Markers NONE = new Markers(Map.of());

  /** A count, and a position that came before it. */
  public record Written(long count, long after) {}

  @Override
  public Markers merge(Markers other) {
    Map<Long, Written> both = new TreeMap<>(byKey);
    other.byKey.forEach((key, its) -> both.merge(key, its, (a, b) -> a.count >= b.count ? a : b));
    return new Markers(both);
  }

  @Override
  public List<Markers> slices() {
    return Stream.concat(Stream.of(NONE), Buckets.of(byKey.keySet(), key -> key, this::only))
        .toList();
  }

  private Markers only(List<Long> keys) {
    Map<Long, Written> some = new TreeMap<>();
    keys.forEach(key -> some.put(key, byKey.get(key)));
    return new Markers(some);
  }
}
