package io.ledgerwatch.audit.copy;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Longs;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Values;
import io.ledgerwatch.audit.Decimal;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.agrona.collections.Long2LongHashMap;

/** The changes above a position, by which the rows of a later snapshot are rolled back to it. */
public final class LaterChanges {
  private static final int NONE = -1;

  private final Changes changes;
  private final Long2LongHashMap last = new Long2LongHashMap(NONE);
  private final int[] previous;

  public LaterChanges(Changes changes) {
    this.changes = changes;
    previous = new int[changes.size()];
    for (int i = 0; i < previous.length; i++) {
      previous[i] = (int) last.put(changes.keys().get(i), i);
    }
  }

  /**
   * The changes between a position and a snapshot. Those of one row that the snapshot must hold are
   * merged as they come, so that a read which is minutes late takes no more memory for that.
   */
  static CompletableFuture<LaterChanges> of(
      Copy history, WantedRows wanted, long position, SnapshotContents cut) {
    LongPredicate isWanted = wanted.filter();
    NetChanges held = new NetChanges();
    Changes rest = new Changes(16);
    Consumer<Changes> sort =
        page -> {
          for (int i = 0; i < page.size(); i++) {
            if (!isWanted.test(page.keys().get(i))) {
              continue;
            }
            if (cut.isWhole(page.versions().get(i))) {
              held.add(page, i);
            } else {
              rest.add(page, i);
            }
          }
        };
    return history
        .changes(wanted.range(), position, cut.end(), sort)
        .thenApply(done -> new LaterChanges(held.followedBy(rest)));
  }

  public boolean touches(long key) {
    return last.containsKey(key);
  }

  /** Whether a change in the tail gave a row this value, or took it away. */
  public boolean had(long key, Values values, int row) {
    return changesOf(key)
        .anyMatch(
            i -> changes.after().same(i, values, row) || changes.before().same(i, values, row));
  }

  public Changes changes() {
    return changes;
  }

  /** The indexes of a row's changes in a stretch, in order. */
  public int[] changesOf(long key, long after, long through) {
    Longs positions = changes.versions();
    return changesOf(key)
        .filter(i -> positions.get(i) > after && positions.get(i) <= through)
        .sorted()
        .toArray();
  }

  private IntStream changesOf(long key) {
    return IntStream.iterate((int) last.get(key), i -> i != NONE, i -> previous[i]);
  }

  /** Passes on a snapshot's rows as they were at a position, and empties their list. */
  void rollBack(
      List<Rows> rows,
      SnapshotContents cut,
      long position,
      WantedRows wanted,
      Consumer<Rows> pages) {
    // A scan does not list the rows that were deleted since, so they are put back in their place.
    TreeSet<Long> deleted = new TreeSet<>();
    IntStream.range(0, wanted.isScan() ? changes.size() : 0)
        .filter(changes.after()::isAbsent)
        .forEach(i -> deleted.add(changes.keys().get(i)));
    Values absent = new Values(1);
    absent.addAbsent();
    while (!rows.isEmpty()) {
      Rows page = rows.remove(0);
      Rows out = new Rows(position, page.size());
      for (int row = 0; row < page.size(); row++) {
        long key = page.keys().get(row);
        while (!deleted.isEmpty() && deleted.first() <= key) {
          long gone = deleted.first();
          deleted.remove(gone);
          if (gone < key) {
            roll(gone, absent, 0, cut, wanted, out);
          }
        }
        roll(key, page.values(), row, cut, wanted, out);
      }
      pages.accept(out);
    }
    Rows out = new Rows(position, deleted.size());
    deleted.forEach(gone -> roll(gone, absent, 0, cut, wanted, out));
    if (out.size() > 0) {
      pages.accept(out);
    }
  }

  /**
   * A row that holds what its last held change wrote goes back to what its first change found. Any
   * other balance keeps its distance from that, so damage stays visible.
   */
  private void roll(
      long key, Values values, int row, SnapshotContents cut, WantedRows wanted, Rows out) {
    int first = NONE;
    int held = NONE;
    boolean explained = false;
    for (int i = (int) last.get(key); i != NONE; i = previous[i]) {
      first = i;
      if (held == NONE && !explained) {
        SnapshotContents.Share share = share(key, i, cut);
        explained =
            share == SnapshotContents.Share.SOME
                || (share != SnapshotContents.Share.NONE && changes.after().same(i, values, row));
        held = share == SnapshotContents.Share.ALL ? i : NONE;
      }
    }
    if (explained) {
      add(key, changes.before(), first, wanted, out);
      return;
    }
    if (held != NONE && Keys.table(key) == Keys.ACCOUNTS) {
      long was = Decimal.read(changes.before(), first);
      long due = Decimal.read(changes.after(), held);
      long is = Decimal.read(values, row);
      if (was >= 0 && due >= 0 && is >= 0) {
        out.add(key, Decimal.bytes(was + (is - due)));
        return;
      }
    }
    add(key, values, row, wanted, out);
  }

  /** A fence may share its position with a transfer, and be held or lacked without it. */
  private SnapshotContents.Share share(long key, int change, SnapshotContents cut) {
    long at = changes.versions().get(change);
    return Keys.table(key) == Keys.ACCOUNTS || cut.isWhole(at)
        ? cut.share(at)
        : SnapshotContents.Share.UNTOLD;
  }

  private static void add(long key, Values values, int i, WantedRows wanted, Rows out) {
    if (!values.isAbsent(i) || !wanted.isScan()) {
      out.keys().add(key);
      out.values().add(values, i);
    }
  }
}
