package io.ledgerwatch.mvstore;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Values;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The rows whose last record in a log has another value than its commits have left. Compaction
 * keeps that record, and so does any sink that upserts. A replay mends such rows as it goes on.
 * While one is left, the run cannot pass. Thread-safe.
 */
final class StaleRows {
  /** A long replay makes many rows stale for a moment. Those that stay so become the oldest. */
  private static final int SAVED = 1024;

  private final Set<Long> keys;

  StaleRows(List<Long> inherited) {
    keys = new LinkedHashSet<>(inherited);
  }

  /** Takes a record that came while the commits had left its row with {@code held}. */
  synchronized void repeated(Changes rows, int i, Values held) {
    // A row that the commits have not made may be an earlier run's.
    if (held.isAbsent(0) || held.same(0, rows.after(), i)) {
      keys.remove(rows.keys().get(i));
    } else {
      keys.add(rows.keys().get(i));
    }
  }

  synchronized void written(long key) {
    keys.remove(key);
  }

  synchronized List<Long> oldest() {
    return keys.stream().limit(SAVED).toList();
  }

  /** Words for the user on the row that has been stale longest, or nothing. */
  synchronized String doubt() {
    return keys.stream()
        .findFirst()
        .map(
            key ->
                "the last record of %s repeats an old value, and no later record has mended it"
                    .formatted(Keys.name(key)))
        .orElse("");
  }
}
