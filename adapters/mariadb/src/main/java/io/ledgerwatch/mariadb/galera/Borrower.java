package io.ledgerwatch.mariadb.galera;

import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.mariadb.binlog.CommitReader.Change;
import io.ledgerwatch.mariadb.binlog.CommitReader.Commit;
import io.ledgerwatch.mariadb.binlog.Writes;
import io.ledgerwatch.mariadb.galera.Omissions.Blank;
import io.ledgerwatch.mariadb.galera.Omissions.Sign;
import io.ledgerwatch.sql.SqlTable;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;

/** Fills the blanks of one node's binlog from the other nodes', which got the same rows. */
final class Borrower {
  /** How long another node may take to apply a commit that this one has. */
  private static final Duration LAG = Duration.ofSeconds(1);

  private static final int RETRY_MILLIS = 20;

  private final Omissions omissions;
  private final Supplier<List<? extends Lender>> lenders;

  /** The one that answered last is asked first. */
  private int preferred;

  /** Another node. */
  interface Lender {
    /** Gives the commits in a stretch that its own binlog has, or fails. */
    NavigableMap<Long, List<Change>> logged(long after, long through) throws InterruptedException;

    /** Whether it knows of a change there that it could not give. */
    boolean lacksRows(long after, long through);
  }

  Borrower(Omissions omissions, Supplier<List<? extends Lender>> lenders) {
    this.omissions = omissions;
    this.lenders = lenders;
  }

  /**
   * A blank that shows no sign of the run's tables is empty unless another node says otherwise. If
   * that is wrong, that node's own history will show the write. A statement needs a node that has
   * applied it, since only such a node logs its rows.
   */
  void fill(long after, long through) throws InterruptedException {
    if (omissions.open(after, through).isEmpty()) {
      return;
    }
    synchronized (this) {
      List<? extends Lender> all = lenders.get();
      long deadline = System.nanoTime() + LAG.toNanos();
      Set<Blank> applied = new HashSet<>();
      boolean behind;
      do {
        behind = false;
        for (int i = 0; i < all.size() && !omissions.open(after, through).isEmpty(); i++) {
          try {
            List<Blank> open = omissions.open(after, through);
            borrow(all.get(preferred), open);
            applied.addAll(open);
          } catch (StoreException e) {
            behind |= e.kind() == StoreException.Kind.NOT_YET;
          }
          preferred = (preferred + (omissions.open(after, through).isEmpty() ? 0 : 1)) % all.size();
        }
        behind &= !omissions.open(after, through).isEmpty();
        Thread.sleep(behind ? RETRY_MILLIS : 0);
      } while (behind && System.nanoTime() - deadline < 0);
      omissions.open(after, through).stream()
          .filter(
              blank ->
                  blank.sign() == Sign.NOTHING
                      || (blank.sign() == Sign.STATEMENT && applied.contains(blank)))
          .forEach(blank -> omissions.fill(blank, Map.of()));
    }
  }

  private void borrow(Lender lender, List<Blank> blanks) throws InterruptedException {
    LongSummaryStatistics span = new LongSummaryStatistics();
    for (Blank blank : blanks) {
      if (blank.anchor() != null) {
        span.accept(blank.anchor().position());
        span.accept(blank.last());
      } else if (blank.sign() == Sign.STATEMENT) {
        span.accept(blank.last());
      }
    }
    if (span.getCount() == 0) {
      return;
    }
    NavigableMap<Long, List<Change>> theirs = lender.logged(span.getMin() - 1, span.getMax());
    for (Blank blank : blanks) {
      Commit anchor = blank.anchor();
      if (anchor != null
          && anchor.changes().equals(theirs.get(anchor.position()))
          && !lender.lacksRows(blank.first() - 1, blank.last())) {
        Map<Long, List<Change>> commits =
            new TreeMap<>(theirs.subMap(blank.first(), true, blank.last(), true));
        // A transfer that this node has not logged at all may be one that it has not applied.
        commits.values().removeIf(commit -> !blank.ours() && !isEdit(commit));
        omissions.fill(blank, commits);
      }
    }
  }

  private static boolean isEdit(List<Change> commit) {
    Writes writes = new Writes();
    for (Change change : commit) {
      writes.rows(SqlTable.of(change.key()));
      if (change.after() == null) {
        writes.deletion();
      }
    }
    return writes.isEdit();
  }
}
