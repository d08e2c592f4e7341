package io.ledgerwatch.mvstore;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Values;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Holds the rows that a log states again, as in a snapshot, against the rows that its commits make.
 * A snapshot may be ahead of the commits, so a value that differs waits for a commit to write it.
 * While one waits, the run cannot pass. Thread-safe.
 */
final class RestatedRows {
  /** A row, and a value that was stated of it. */
  record Stated(long key, String value) {}

  private final Map<Long, Set<String>> waiting = new LinkedHashMap<>();

  /** Those that were waiting when the last reader stopped. */
  private final Set<Stated> inherited;

  RestatedRows(List<Stated> inherited) {
    this.inherited = Set.copyOf(inherited);
    inherited.forEach(this::await);
  }

  /** Takes a row that was stated again while the commits had left it with {@code held}. */
  synchronized void stated(Changes rows, int i, Values held) {
    long key = rows.keys().get(i);
    // Markers that were written before the run's own mark are in none of its commits.
    boolean earlier = held.isAbsent(0) && Keys.table(key) == Keys.MARKERS;
    if (!earlier && !held.same(0, rows.after(), i)) {
      await(new Stated(key, text(rows.after(), i)));
    }
  }

  /**
   * Takes a commit's write.
   *
   * @param again whether an earlier reader had got past it. What was stated before it may then have
   *     been held against a newer row, and only that reader's judgement counts
   */
  synchronized void written(Changes rows, int i, boolean again) {
    if (waiting.isEmpty()) {
      return;
    }
    String written = text(rows.after(), i);
    waiting.computeIfPresent(
        rows.keys().get(i),
        (key, values) -> {
          values.removeIf(
              value ->
                  value.equals(written) || (again && !inherited.contains(new Stated(key, value))));
          return values.isEmpty() ? null : values;
        });
  }

  synchronized List<Stated> waiting() {
    return waiting.entrySet().stream()
        .flatMap(row -> row.getValue().stream().map(value -> new Stated(row.getKey(), value)))
        .toList();
  }

  /** Words for the user on the value that has waited longest, or nothing. */
  synchronized String doubt() {
    return waiting.entrySet().stream()
        .findFirst()
        .map(
            row ->
                "a snapshot gave %s the value \"%s\", which that row neither had then nor has had since"
                    .formatted(
                        Keys.name(row.getKey()),
                        row.getValue().iterator().next().replaceAll("[^ -~]", "?")))
        .orElse("");
  }

  private void await(Stated row) {
    waiting.computeIfAbsent(row.key, first -> new LinkedHashSet<>()).add(row.value);
  }

  private static String text(Values values, int i) {
    byte[] value = values.get(i);
    return value == null ? "" : new String(value, StandardCharsets.UTF_8);
  }
}
