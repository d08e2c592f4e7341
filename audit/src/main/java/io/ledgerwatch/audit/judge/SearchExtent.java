package io.ledgerwatch.audit.judge;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * How far the search has looked after a check failed. It only grows.
 *
 * @param examined for each copy, the position through which its history and a snapshot were
 *     examined
 * @param readForWriting the copies from which transfers may have read their balances
 * @param accounted the position through which the history was held against all that the log has
 */
public record SearchExtent(
    Map<String, Long> examined, List<String> readForWriting, Long accounted) {
  public static final SearchExtent NONE = new SearchExtent(Map.of(), List.of(), 0L);

  /** Older releases stored one extent for the copies and the log. */
  public SearchExtent {
    accounted = Objects.requireNonNullElse(accounted, Long.MAX_VALUE);
  }

  /** With nothing held against the log. */
  public SearchExtent(Map<String, Long> examined, List<String> readForWriting) {
    this(examined, readForWriting, 0L);
  }

  /** Every check has been made on these copies through a position. */
  public static SearchExtent through(Collection<String> copies, long position) {
    Map<String, Long> examined = new TreeMap<>();
    copies.forEach(copy -> examined.put(copy, position));
    return new SearchExtent(examined, List.of(), position);
  }

  public SearchExtent merge(SearchExtent other) {
    Map<String, Long> both = new TreeMap<>(examined);
    other.examined.forEach((copy, position) -> both.merge(copy, position, Math::max));
    Set<String> sources = new TreeSet<>(readForWriting);
    sources.addAll(other.readForWriting);
    return new SearchExtent(both, List.copyOf(sources), Math.max(accounted, other.accounted));
  }

  /** The position through which no check on these copies is left to be made. */
  public long reach(Collection<String> copies) {
    return copies.stream()
        .mapToLong(copy -> examined.getOrDefault(copy, 0L))
        .reduce(accounted, Math::min);
  }

  boolean covers(String copy, long position) {
    return examined.getOrDefault(copy, 0L) >= position;
  }
}
