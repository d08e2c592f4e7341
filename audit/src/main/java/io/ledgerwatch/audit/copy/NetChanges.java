package io.ledgerwatch.audit.copy;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.Longs;
import io.ledgerwatch.api.Values;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Merges each row's changes into one as they come: from what the first found to what the last left.
 * A change costs one lookup and seldom an allocation, however many came before it.
 */
final class NetChanges {
  private static final class Row {
    final long key;
    long version;
    byte[] after = {};

    /** How much of {@code after} is the value; negative if the row is absent. */
    int length;

    Row(long key) {
      this.key = key;
    }
  }

  private final Long2ObjectHashMap<Row> byKey = new Long2ObjectHashMap<>();
  private final List<Row> rows = new ArrayList<>();
  private final Values before = new Values(16);

  void add(Changes page, int i) {
    long key = page.keys().get(i);
    Row row = byKey.get(key);
    if (row == null) {
      row = new Row(key);
      byKey.put(key, row);
      rows.add(row);
      before.add(page.before(), i);
    }
    Values after = page.after();
    if (row.after.length < after.length(i)) {
      row.after = new byte[after.length(i) + Integer.BYTES];
    }
    System.arraycopy(after.array(), after.offset(i), row.after, 0, after.length(i));
    row.length = after.isAbsent(i) ? -1 : after.length(i);
    row.version = page.versions().get(i);
  }

  /** The merged changes, and then some later ones as they are. It is asked once. */
  Changes followedBy(Changes later) {
    int size = rows.size() + later.size();
    Changes all = new Changes(new Longs(size), new Longs(size), before, new Values(size));
    for (Row row : rows) {
      all.versions().add(row.version);
      all.keys().add(row.key);
      if (row.length < 0) {
        all.after().addAbsent();
      } else {
        all.after().add(row.after, 0, row.length);
      }
    }
    for (int i = 0; i < later.size(); i++) {
      all.add(later, i);
    }
    return all;
  }
}
