package io.ledgerwatch.audit.search;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Rows on which the copies are known to differ, with the values that they differ by. So a later
 * sight of the same damage needs no search, while new or earlier damage to the row still gets one.
 */
final class KnownDamage {
  private static final int MAX_ROWS = 100_000;

  /** The earliest version at which each was seen. */
  private final Map<Split, Long> splits = new HashMap<>();

  private record Split(long key, Set<@Nullable String> values) {}

  void add(long key, long version, Collection<@Nullable String> values) {
    if (splits.size() == MAX_ROWS) {
      splits.clear();
    }
    splits.merge(new Split(key, new HashSet<>(values)), version, Math::min);
  }

  boolean contains(long key, long version, Collection<@Nullable String> values) {
    return splits.getOrDefault(new Split(key, new HashSet<>(values)), Long.MAX_VALUE) <= version;
  }
}
