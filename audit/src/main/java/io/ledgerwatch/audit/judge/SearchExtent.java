package io.ledgerwatch.audit.judge;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * How far the search has looked after a check failed. It only grows.
 *
 * @param examined for each copy, the position through which its history and a snapshot were
 *     examined
 * @param readForWriting the copies from which transfers may have read their balances
 */
public record SearchExtent(Map<String, Long> examined, List<String> readForWriting) {
  public static final SearchExtent NONE = new SearchExtent(Map.of(), List.of());

  public SearchExtent merge(SearchExtent other) {
    Map<String, Long> both = new TreeMap<>(examined);
    other.examined.forEach((copy, position) -> both.merge(copy, position, Math::max));
    Set<String> sources = new TreeSet<>(readForWriting);
    sources.addAll(other.readForWriting);
    return new SearchExtent(both, List.copyOf(sources));
  }

  boolean covers(String copy, long position) {
    return examined.getOrDefault(copy, 0L) >= position;
  }
}
