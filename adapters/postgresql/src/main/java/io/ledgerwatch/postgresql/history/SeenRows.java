package io.ledgerwatch.postgresql.history;

import io.ledgerwatch.postgresql.history.RawTransaction.Written;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.ListIterator;
import java.util.Map;

/**
 * The last write that a stretch of WAL has shown to each row of each file. When one file replaces
 * another, these tell what that did to the rows that both have had written. The next snapshot shows
 * the rest.
 */
final class SeenRows {
  private final Map<TableFile, LastValues> files = new HashMap<>();

  /** Takes a commit, and gives each of its updates that lacks the old row the one that was seen. */
  void take(RawTransaction committed) {
    committed.folded.forEach((file, values) -> of(file).putAll(values));
    for (ListIterator<Written> writes = committed.writes.listIterator(); writes.hasNext(); ) {
      Written write = writes.next();
      LastValues rows = of(write.file());
      RowChange change = write.change();
      if (change == null) {
        rows.forget();
        continue;
      }
      if (write.newOnly() && rows.has(change.key())) {
        RowChange whole = new RowChange(change.key(), rows.get(change.key()), change.after());
        if (Arrays.equals(whole.before(), whole.after())) {
          writes.remove(); // It is taken for an update of the user's own columns.
        } else {
          writes.set(new Written(write.lsn(), write.file(), whole, null, false));
        }
      }
      rows.put(change.key(), change.after());
    }
    committed.unread.forEach(file -> of(file).forget());
  }

  /** Whether every write to a file has been kept, so that only an earlier start can show more. */
  boolean keptAll(TableFile file) {
    return of(file).isWhole();
  }

  List<RowChange> differences(List<TableFile> old, TableFile next) {
    LastValues is = of(next);
    return old.stream()
        .map(this::of)
        .flatMap(
            was ->
                was.keys()
                    .filter(is::has)
                    .mapToObj(key -> new RowChange(key, was.get(key), is.get(key))))
        .filter(change -> !Arrays.equals(change.before(), change.after()))
        .sorted(Comparator.comparingLong(RowChange::key))
        .toList();
  }

  private LastValues of(TableFile file) {
    return files.computeIfAbsent(file, any -> new LastValues());
  }
}
