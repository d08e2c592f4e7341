package io.ledgerwatch.audit.capture;

import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Promise;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.borrowed.LentScans;
import io.ledgerwatch.audit.copy.Copies;
import io.ledgerwatch.audit.workload.Bank;
import java.util.ArrayList;
import java.util.List;

/** What the audit knows of a store's copies. It never changes during a run. */
public final class Layout {
  private static final long PIECE_ROWS = 500_000;

  private final Store store;
  private final long accounts;

  /** Takes a store that {@link Copies#uniform} has made. */
  public Layout(Store store, Bank bank) {
    this.store = store;
    this.accounts = bank.accounts();
  }

  public List<String> copies() {
    return store.copies();
  }

  /**
   * Whether a member's history is a log beside its rows, which a crash can break, repeat or
   * renumber, as MariaDB's binlog is.
   */
  public boolean hasSeparateLog(String copy) {
    CopyKind kind = kind(copy);
    return kind.history() == CopyKind.History.OWN && !kind.oldReads() && !kind.downstream();
  }

  /** Whether a copy may apply several heartbeats in one transaction, and then shows only one. */
  public boolean mayGroup(String copy) {
    return Copies.mayGroup(kind(copy));
  }

  /** Whether a copy's history says what its own slots held, which a borrowed one does not. */
  public boolean hasOwnSlots(String copy) {
    return !Copies.borrowers(store).contains(copy);
  }

  public CopyKind kind(String copy) {
    return store.kind(copy);
  }

  /** The copies that are no downstream system, the first of which gives a commit its label. */
  public List<String> members() {
    return copies().stream().filter(copy -> !kind(copy).downstream()).toList();
  }

  public Store store() {
    return store;
  }

  /** The copy whose history serves this one, and whose positions it therefore has. */
  public String source(String copy) {
    return Copies.historySource(store, copy);
  }

  /** The copies to ask about that history, in turn. Each of those that share one can tell of it. */
  public List<String> historyHolders(String copy) {
    if (hasOwnSlots(copy)) {
      return List.of(copy);
    }
    return kind(source(copy)).history() == CopyKind.History.SHARED
        ? Copies.lenders(store)
        : List.of(source(copy));
  }

  /** Whether a copy can borrow another member's history while its source is away. */
  public boolean hasOtherLenders(String copy) {
    return !hasOwnSlots(copy) && Copies.lenders(store).size() > 1;
  }

  /** Whether a copy's positions are the ones that findings use. */
  public boolean hasMembersPositions(String copy) {
    String source = source(copy);
    return source.equals(members().get(0))
        || (store.promises().contains(Promise.SAME_POSITIONS) && !kind(source).downstream());
  }

  /** Whether a copy's history must put each transfer at the position that the members do. */
  public boolean isNumbered(String copy) {
    return promisesPositions(copy) && listsCommits(copy);
  }

  /** Whether a copy must have each heartbeat at the position that the members do. */
  public boolean promisesPositions(String copy) {
    return store.promises().contains(Promise.SAME_POSITIONS) && hasMembersPositions(copy);
  }

  /** Whether its history is the store's own record, and not worked out from reads. */
  public boolean listsCommits(String copy) {
    return Copies.exactPositions(store, copy);
  }

  public boolean repliesHavePositions() {
    return store.promises().contains(Promise.POSITION_IN_REPLY);
  }

  public boolean isSharded() {
    return store.shards().isPresent();
  }

  public int partitions() {
    return store.partitions().size();
  }

  /**
   * Whether any auditor may scan this piece, though one alone has its copy's feed. That holds for a
   * member's accounts, if they are more pieces than one snapshot takes.
   */
  public boolean isSpread(Piece piece) {
    KeyRange accountKeys = KeyRange.table(Keys.ACCOUNTS);
    return piece.snapshot()
        && accountKeys.contains(piece.range().from())
        && piece.range().to() - piece.range().from() > 1
        && LentScans.canRead(kind(piece.copy()))
        && split(piece.within(accountKeys)).size() > Copies.READS_IN_A_SNAPSHOT;
  }

  /** Splits work into the pieces that it is read in. The same work, the same pieces. */
  public List<Piece> split(Piece whole) {
    List<Piece> pieces = new ArrayList<>();
    for (KeyRange partition : store.partitions()) {
      KeyRange range = partition.intersect(whole.range()).orElse(null);
      for (long from = range == null ? 0 : range.from(); range != null && from < range.to(); ) {
        // The last piece takes in the keys beyond the accounts, where no row should be.
        boolean last = !whole.snapshot() || from + PIECE_ROWS >= Math.min(range.to(), accounts);
        long to = last ? range.to() : from + PIECE_ROWS;
        pieces.add(whole.within(new KeyRange(from, to)));
        from = to;
      }
    }
    return pieces;
  }

  /** Cuts a piece of a snapshot into so many of about equal size, if it has enough accounts. */
  public List<Piece> cut(Piece piece, int count) {
    KeyRange range = piece.range();
    long end = Math.min(range.to(), accounts);
    long rows = Math.max(1, (end - range.from() + count - 1) / count);
    List<Piece> slices = new ArrayList<>();
    long from = range.from();
    for (; from + rows < end; from += rows) {
      slices.add(piece.within(new KeyRange(from, from + rows)));
    }
    slices.add(piece.within(new KeyRange(from, range.to())));
    return slices;
  }
}
