package io.ledgerwatch.postgresql.history;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the WAL has shown so far of one transaction, or of one subtransaction. */
final class RawTransaction {
  /**
   * A write to a file that is, or will be, one of the run's tables.
   *
   * @param change null if it cannot be read
   * @param obstacle why not; null if the WAL lacks the old row
   * @param newOnly whether it is an update of which the WAL has only the new row
   */
  record Written(
      long lsn,
      TableFile file,
      @Nullable RowChange change,
      @Nullable NotPlain obstacle,
      boolean newOnly) {
    private void applyTo(LastValues values) {
      if (change == null) {
        values.forget();
      } else {
        values.put(change.key(), change.after());
      }
    }
  }

  /** One write, or the folded ones of one transaction, from its first place to its last. */
  private record Stretch(long first, long last, Consumer<LastValues> writer) {}

  /** What it does to tables and files, as opposed to their rows. */
  sealed interface Act {}

  /** It is this transaction, or has it as a subtransaction that was not rolled back. */
  record Is(int xid) implements Act {}

  /** An {@code ACCESS EXCLUSIVE} lock. */
  record Locks(int oid) implements Act {}

  record Truncates(int oid) implements Act {}

  record Creates(TableFile.Locator file) implements Act {}

  /** It has written whole pages into a file that it made, as {@code CLUSTER} does. */
  record Fills(TableFile.Locator file) implements Act {}

  record Removes(TableFile.Locator file) implements Act {}

  final List<Written> writes = new ArrayList<>(4);
  final List<Act> acts = new ArrayList<>();

  /** The outcome of the writes to a file that came before those that are listed. */
  final Map<TableFile, LastValues> folded = new HashMap<>();

  /** The places of the first and the last of those writes. */
  private final Map<TableFile, LongSummaryStatistics> foldedAt = new HashMap<>();

  /** Files that have more writes than are listed or folded. */
  final Set<TableFile> unread = new HashSet<>();

  /** By their ids, the long values of the row that is about to be written. */
  final Map<Integer, ByteArrayOutputStream> pieces = new HashMap<>();

  /** Whether the reader may have missed its first records. */
  boolean beganEarlier;

  /** Makes room, by keeping only the outcome of its writes to a file so far. */
  void fold(TableFile file) {
    LastValues values = folded.computeIfAbsent(file, any -> new LastValues());
    for (Written write : writes.stream().filter(each -> each.file.equals(file)).toList()) {
      foldedAt.computeIfAbsent(file, any -> new LongSummaryStatistics()).accept(write.lsn);
      write.applyTo(values);
    }
    writes.removeIf(write -> write.file.equals(file));
  }

  /** Whether each of its writes to a file is listed. */
  boolean listsAll(TableFile file) {
    return !unread.contains(file) && !folded.containsKey(file);
  }

  /** Takes in the subtransactions that commit with it. */
  void adopt(List<RawTransaction> children) {
    if (children.isEmpty()) {
      return;
    }
    Set<TableFile> large = new HashSet<>(folded.keySet());
    for (RawTransaction child : children) {
      large.addAll(child.folded.keySet());
      unread.addAll(child.unread);
      writes.addAll(child.writes);
      acts.addAll(child.acts);
    }
    writes.sort(Comparator.comparingLong(Written::lsn));
    large.forEach(file -> foldWith(children, file));
  }

  /** Folded writes have lost their places, so one that fell among them cannot be put in order. */
  private void foldWith(List<RawTransaction> children, TableFile file) {
    List<Stretch> all = new ArrayList<>();
    for (RawTransaction each : Stream.concat(Stream.of(this), children.stream()).toList()) {
      LastValues values = each.folded.get(file);
      LongSummaryStatistics at = each.foldedAt.get(file);
      if (values != null && at != null) {
        all.add(new Stretch(at.getMin(), at.getMax(), into -> into.putAll(values)));
      }
    }
    for (Written write : writes) {
      if (write.file.equals(file)) {
        all.add(new Stretch(write.lsn, write.lsn, write::applyTo));
      }
    }
    all.sort(Comparator.comparingLong(Stretch::first));
    LastValues outcome = new LastValues();
    long through = 0;
    for (Stretch stretch : all) {
      if (stretch.first < through) {
        unread.add(file);
      }
      through = Math.max(through, stretch.last);
      stretch.writer.accept(outcome);
    }
    folded.put(file, outcome);
    writes.removeIf(write -> write.file.equals(file));
  }
}
