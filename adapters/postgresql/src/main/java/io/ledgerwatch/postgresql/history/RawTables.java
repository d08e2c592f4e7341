package io.ledgerwatch.postgresql.history;

import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.postgresql.history.RawTransaction.Act;
import io.ledgerwatch.postgresql.history.RawTransaction.Creates;
import io.ledgerwatch.postgresql.history.RawTransaction.Is;
import io.ledgerwatch.postgresql.history.RawTransaction.Locks;
import io.ledgerwatch.postgresql.history.RawTransaction.Removes;
import io.ledgerwatch.postgresql.history.RawTransaction.Truncates;
import io.ledgerwatch.postgresql.history.RawTransaction.Written;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Follows which files are the run's tables, through one reading of the WAL. It starts from the last
 * {@link FileListing} before the first commit that it must give. A file of a later listing takes
 * over at the commit that rewrote the table into it, or gave it the table's name.
 *
 * <p>Only that commit shows that no unlisted file came between. So while it {@link #awaitsFiles},
 * what it gives is not to be trusted.
 *
 * <p>A listing may already be out of date at its place in the WAL, because a query shows a commit
 * only some time after the commit's record, as when it waits for a standby. So a listing never
 * displaces a file that came with a later listing.
 */
final class RawTables {
  /** A file that has yet to take over, and the first listing that has it. */
  private record Coming(TableFile file, FileListing listing) {}

  private final long after;
  private final boolean logged;
  private final boolean withOldRows;
  private final int database;
  private final List<TableFile> files = new ArrayList<>();
  private final List<TableFile> newest;
  private final Deque<FileListing> later = new ArrayDeque<>();
  private final List<Coming> coming = new ArrayList<>();
  private final Set<TableFile> current = new HashSet<>();

  /** For each file that has taken over, the place of the listing that it came with. */
  private final Map<TableFile, Long> listedAt = new HashMap<>();

  /** The current files that a commit, which was read whole, has put an unknown file in place of. */
  private final Set<TableFile> lost = new HashSet<>();

  private final SeenRows seen = new SeenRows();

  /** Whether {@code current} has all the tables, and not only those that have taken over. */
  private boolean known;

  /** Gives the commits above {@code after}. */
  RawTables(List<FileListing> listings, long after) {
    this.after = after;
    int past = (int) listings.stream().takeWhile(listing -> listing.seenAt <= after + 1).count();
    List<FileListing> needed = listings.subList(Math.max(0, past - 1), listings.size());
    needed.stream().flatMap(listing -> listing.files.stream()).distinct().forEach(files::add);
    logged = needed.stream().allMatch(listing -> listing.logged);
    withOldRows = needed.stream().allMatch(listing -> listing.withOldRows);
    database = logged ? files.get(0).database : 0;
    newest = needed.get(needed.size() - 1).files;
    known = past > 0;
    List<TableFile> last = known ? needed.get(0).files : List.of();
    // These very objects are asked for at each write, and are found the soonest.
    files.stream().filter(last::contains).forEach(current::add);
    for (FileListing listing : listings.subList(past, listings.size())) {
      later.add(listing);
      for (TableFile file : listing.files) {
        if (!last.contains(file)) {
          coming.add(new Coming(file, listing));
        }
      }
      last = listing.files;
    }
  }

  int database() {
    return database;
  }

  /** All that are one of the tables at some time. */
  List<TableFile> files() {
    return files;
  }

  boolean awaitsFiles() {
    return !coming.isEmpty();
  }

  /** The copy of a large bank into a new file fits in memory only if it is folded. */
  boolean wants(TableFile file, RawTransaction transaction) {
    if (transaction.writes.size() < LastValues.MOST_OBJECTS
        || (withOldRows && current.contains(file))) {
      return true;
    }
    if (!current.contains(file) && !transaction.unread.contains(file)) {
      transaction.fold(file);
    }
    boolean hasRoom = transaction.writes.size() < LastValues.MOST_OBJECTS / 2;
    if (!hasRoom) {
      transaction.unread.add(file);
    }
    return hasRoom;
  }

  /** Takes the place of each record. */
  void reach(long lsn) throws NotPlain {
    if (!logged) {
      throw new NotPlain("no rows of one of the run's tables, which is unlogged or no plain table");
    }
    while (!later.isEmpty() && later.element().seenAt <= lsn) {
      FileListing listing = later.remove();
      if (coming.stream().anyMatch(each -> each.listing.equals(listing))) {
        throw new NotPlain.LateStart("a table that got its file earlier");
      }
      current.removeIf(file -> !listing.files.contains(file) && !cameAfter(file, listing));
    }
    if (lsn > after && !known) {
      throw new NotPlain.LateStart("tables that were made or altered since");
    }
  }

  /** Takes a note of the oldest transaction that is running. Ids wrap around. */
  void running(long lsn, int oldest) {
    for (Coming each : List.copyOf(coming)) {
      if (lsn <= after && oldest - each.file.since > 0) {
        takeOver(each);
      }
    }
  }

  /** Takes each commit in the run's database, and gives its writes to the tables if they count. */
  List<RowChange> commit(long lsn, RawTransaction transaction) throws NotPlain {
    if (awaitsFiles() || !withOldRows) {
      seen.take(transaction);
    }
    if (lsn > after
        && !(Collections.disjoint(current, transaction.unread)
            && Collections.disjoint(current, transaction.folded.keySet()))) {
      throw new NotPlain("a large commit beside a table with no REPLICA IDENTITY FULL");
    }
    List<RowChange> changes = new ArrayList<>(transaction.writes.size());
    for (Written write : transaction.writes) {
      if (lsn > after && current.contains(write.file())) {
        changes.add(change(lsn, write));
      }
    }
    for (Act act : transaction.acts) {
      if (act instanceof Removes gone
          && newest.stream().anyMatch(file -> file.locator().equals(gone.file()))) {
        throw new NotPlain.Outdated("a commit that takes its file from one of the run's tables");
      }
    }
    if (awaitsFiles()) {
      requireNoEarlyUse(transaction);
      for (Coming each : List.copyOf(coming)) {
        if (brings(transaction, each.file)) {
          List<TableFile> old = takeOver(each);
          if (lsn > after) {
            changes.addAll(changesOfTakeOver(lsn, transaction, old, each.file));
          }
        }
      }
      followUnlistedFiles(transaction);
      if (lsn > after) {
        requireListedFiles(transaction);
      }
    }
    return changes;
  }

  /** Goes on in the {@link TableCopy} of each file that is gone with no listed successor. */
  private void followUnlistedFiles(RawTransaction transaction) {
    for (TableFile old : List.copyOf(current)) {
      Optional<Coming> next = coming.stream().filter(each -> each.file.oid == old.oid).findFirst();
      if (next.isEmpty()
          || transaction.beganEarlier
          || !transaction.acts.contains(new Removes(old.locator()))) {
        continue;
      }
      Optional<TableFile> copy = TableCopy.of(old, transaction.acts);
      if (copy.isEmpty() || !old.hasColumnsOf(next.get().file)) {
        lost.add(old);
        continue;
      }
      current.remove(old);
      current.add(copy.get());
      files.add(copy.get());
      listedAt.put(copy.get(), next.get().listing.seenAt);
    }
  }

  /**
   * A rewrite removes the table's file. If no listed file has just taken over, the next is unknown.
   * But this one is now known to have lasted until here, so its successors are awaited no longer.
   */
  private void requireListedFiles(RawTransaction transaction) throws NotPlain {
    Set<Integer> rewritten =
        current.stream()
            .filter(file -> transaction.acts.contains(new Removes(file.locator())))
            .map(file -> file.oid)
            .collect(Collectors.toSet());
    if (coming.removeIf(each -> rewritten.contains(each.file.oid))) {
      throw new NotPlain.Unlisted();
    }
  }

  private RowChange change(long lsn, Written write) throws NotPlain {
    if (write.obstacle() != null) {
      throw write.obstacle();
    }
    if (write.change() == null || write.newOnly()) {
      StoreException noOldRow = Undecodable.noOldRow(lsn, write.file().kind);
      if (withOldRows || !seen.keptAll(write.file())) {
        throw noOldRow;
      }
      throw new NotPlain.LateStart("a row that was last written earlier", noOldRow);
    }
    return write.change();
  }

  private boolean cameAfter(TableFile file, FileListing listing) {
    return listedAt.getOrDefault(file, 0L) > listing.seenAt;
  }

  /** A transfer that writes a coming file in place of the table shows that it has taken over. */
  private void requireNoEarlyUse(RawTransaction transaction) throws NotPlain {
    List<TableFile> written = transaction.writes.stream().map(Written::file).distinct().toList();
    var kinds = written.stream().filter(current::contains).map(file -> file.kind).toList();
    for (Coming each : coming) {
      if (written.contains(each.file)
          && !kinds.isEmpty()
          && !kinds.contains(each.file.kind)
          && !brings(transaction, each.file)) {
        throw new NotPlain.LateStart("a table that got its file earlier");
      }
    }
  }

  private boolean brings(RawTransaction transaction, TableFile file) {
    List<Act> acts = transaction.acts;
    return acts.contains(new Is(file.since))
        || (acts.contains(new Creates(file.locator()))
            && current.stream()
                .anyMatch(old -> old.oid == file.oid && acts.contains(new Removes(old.locator()))));
  }

  /** Gives the files that it replaces: its table's own, or else those of tables that are gone. */
  private List<TableFile> takeOver(Coming next) {
    List<TableFile> old = current.stream().filter(file -> file.oid == next.file.oid).toList();
    if (old.isEmpty()) {
      old =
          current.stream()
              .filter(file -> file.kind == next.file.kind)
              .filter(file -> next.listing.files.stream().noneMatch(kept -> kept.oid == file.oid))
              .toList();
    }
    coming.remove(next);
    known |= coming.stream().noneMatch(each -> each.listing.equals(next.listing));
    if (old.stream().anyMatch(file -> cameAfter(file, next.listing))) {
      return List.of();
    }
    old.forEach(current::remove);
    current.add(next.file);
    listedAt.put(next.file, next.listing.seenAt);
    return old;
  }

  private List<RowChange> changesOfTakeOver(
      long lsn, RawTransaction transaction, List<TableFile> old, TableFile next) throws NotPlain {
    List<Act> acts = transaction.acts;
    for (TableFile file : old) {
      boolean rewrites = file.oid == next.oid && acts.contains(new Creates(next.locator()));
      if (!acts.contains(rewrites ? new Removes(file.locator()) : new Locks(file.oid))) {
        throw rewrites && !lost.contains(file)
            ? new NotPlain.LateStart("a table that was rewritten earlier")
            : new NotPlain("a table that was replaced twice before anyone listed its files");
      }
    }
    if (!acts.contains(new Truncates(next.oid))) {
      return seen.differences(old, next);
    }
    if (!transaction.listsAll(next)) {
      throw new NotPlain("a large table that is emptied and filled again in one commit");
    }
    List<RowChange> changes = new ArrayList<>();
    for (Written write : transaction.writes) {
      if (write.file().equals(next)) {
        changes.add(change(lsn, write));
      }
    }
    return changes;
  }
}
