package io.ledgerwatch.audit.capture;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Streams;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A store's answer to one piece, page by page: rows for a snapshot, changes for history. */
public record Capture(List<Rows> rows, List<Changes> changes) {
  public Capture() {
    this(new ArrayList<>(), new ArrayList<>());
  }

  public static Capture join(List<Capture> parts) {
    Capture all = new Capture();
    for (Capture part : parts) {
      all.rows.addAll(part.rows);
      all.changes.addAll(part.changes);
    }
    return all;
  }

  /** About how much memory it takes. */
  public long bytes() {
    return rows.stream()
            .mapToLong(page -> page.keys().heapBytes() + page.values().heapBytes())
            .sum()
        + changes.stream().mapToLong(Changes::heapBytes).sum();
  }

  public Capture within(KeyRange range) {
    return new Capture(List.of(rowsIn(range)), List.of(changesIn(range)));
  }

  /** The rows of a range, as one page. */
  public Rows rowsIn(KeyRange range) {
    Rows some = new Rows(rows.isEmpty() ? 0 : rows.get(0).version(), 64);
    for (Rows page : rows) {
      for (int i = 0; i < page.size(); i++) {
        if (range.contains(page.keys().get(i))) {
          some.keys().add(page.keys().get(i));
          some.values().add(page.values(), i);
        }
      }
    }
    return some;
  }

  /** The changes to a range, as one page. */
  public Changes changesIn(KeyRange range) {
    return changesIn(range, Versions.ALL);
  }

  public Changes changesIn(KeyRange range, Versions versions) {
    Changes some = new Changes(64);
    for (Changes page : changes) {
      for (int i = 0; i < page.size(); i++) {
        if (range.contains(page.keys().get(i)) && versions.has(page.versions().get(i))) {
          some.add(page, i);
        }
      }
    }
    return some;
  }

  /** For each stream, what each slot of its ring has {@link Receipt#reached}. */
  public Map<Long, long[]> reached(int slots) {
    Map<Long, long[]> reached = new HashMap<>();
    Rows held = rowsIn(KeyRange.table(Keys.RECEIPTS));
    for (int i = 0; i < held.size(); i++) {
      Streams.putInRing(
          reached, held.keys().get(i), Receipt.reached(Receipt.read(held.values(), i)), slots);
    }
    return reached;
  }
}
