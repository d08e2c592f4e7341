package io.ledgerwatch.postgresql.history;

import io.ledgerwatch.postgresql.history.RawTransaction.Written;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.ListIterator;
import java.util.Map;
import java.util.Set;

/**
 * The last write that a stretch of WAL has shown to each row of each file. When one file replaces
 * another, these tell what that did to the rows that both have had written. The next snapshot shows
 * the rest.
 */
final class SeenRows {
  /** The most rows that are kept of one file. */
  static final int MOST = 200_000;

  private final Map<TableFile, Map<Long, RowChange>> files = new HashMap<>();
  private final Set<TableFile> partial = new HashSet<>();

  /** Takes a commit, and gives each of its updates that lacks the old row the one that was seen. */
  void take(RawTransaction committed) {
    for (ListIterator<Written> writes = committed.writes.listIterator(); writes.hasNext(); ) {
      Written write = writes.next();
      Map<Long, RowChange> rows = of(write.file());
      RowChange change = write.change();
      if (change == null) {
        forget(write.file());
      } else if (rows.size() >= MOST && !rows.containsKey(change.key())) {
        partial.add(write.file());
      } else {
        RowChange last = rows.put(change.key(), change);
        if (write.newOnly() && last != null && Arrays.equals(last.after(), change.after())) {
          writes.remove(); // It is taken for an update of the user's own columns.
        } else if (write.newOnly() && last != null) {
          RowChange whole = new RowChange(change.key(), last.after(), change.after());
          writes.set(new Written(write.lsn(), write.file(), whole, null, false));
        }
      }
    }
    committed.unread.forEach(this::forget);
  }

  /** Whether every write to a file has been kept, so that only an earlier start can show more. */
  boolean keptAll(TableFile file) {
    return !partial.contains(file);
  }

  private void forget(TableFile file) {
    of(file).clear();
    partial.add(file);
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
