package io.ledgerwatch.postgresql.history;

import io.ledgerwatch.postgresql.history.RawTransaction.Written;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The last write that a stretch of WAL has shown to each row of each file. When one file replaces
 * another, these tell what that did to the rows that both have had written. The next snapshot shows
 * the rest.
 */
final class SeenRows {
  /** The most rows that are kept of one file. */
  static final int MOST = 200_000;

  private final Map<TableFile, Map<Long, RowChange>> files = new HashMap<>();

  void take(RawTransaction committed) {
    for (Written write : committed.writes) {
      Map<Long, RowChange> rows = of(write.file());
      RowChange change = write.change();
      if (change == null) {
        rows.clear();
      } else if (rows.size() < MOST || rows.containsKey(change.key())) {
        rows.put(change.key(), change);
      }
    }
    committed.unread.forEach(files::remove);
  }

  List<RowChange> differences(List<TableFile> old, TableFile next) {
    List<RowChange> changes = new ArrayList<>();
    Map<Long, RowChange> rows = of(next);
    for (TableFile file : old) {
      for (RowChange was : of(file).values()) {
        RowChange is = rows.get(was.key());
        if (is != null && !Arrays.equals(was.after(), is.after())) {
          changes.add(new RowChange(was.key(), was.after(), is.after()));
        }
      }
    }
    changes.sort(Comparator.comparingLong(RowChange::key));
    return changes;
  }

  private Map<Long, RowChange> of(TableFile file) {
    return files.computeIfAbsent(file, any -> new HashMap<>());
  }
}
