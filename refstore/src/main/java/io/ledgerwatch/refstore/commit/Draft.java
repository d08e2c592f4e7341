package io.ledgerwatch.refstore.commit;

import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.api.Values;
import io.ledgerwatch.refstore.feed.CommitEntry;
import org.jspecify.annotations.Nullable;

/** The transactions of the next entry. Each write that joins it is noted among the recent ones. */
final class Draft {
  private final long previous;
  private final long base;
  private final RecentWrites recent;
  private final CommitEntry.Writes writes;

  /**
   * It follows the version {@code previous}, and its first transaction gets {@code base + 1}.
   *
   * @param writes columns that it empties and fills, so that a leader makes no garbage of them
   */
  Draft(long previous, long base, RecentWrites recent, CommitEntry.Writes writes) {
    this.previous = previous;
    this.base = base;
    this.recent = recent;
    this.writes = writes;
    writes.ends().clear();
    writes.keys().clear();
    writes.values().clear();
  }

  CommitEntry.Writes writes() {
    return writes;
  }

  /** The version of the last transaction that was ended. */
  long version() {
    return base + writes.versions();
  }

  /**
   * Whether a client's write may replace something that the client has not seen. A stamp from
   * beyond the log shows that another leader has gone on, or that the log was lost.
   */
  boolean conflictsWith(Transactions batch, int write) {
    long key = batch.keys().get(write);
    long stamp = batch.stamps().get(write);
    return stamp == Transactions.CHAINED
        ? !holds(key, batch.expected(), write)
        : stamp > previous || recent.changedSince(key, stamp);
  }

  /** Adds a whole transaction as its client sent it, and returns its version. */
  long add(Transactions batch, int transaction) {
    for (int i = batch.firstWrite(transaction); i < batch.endWrite(transaction); i++) {
      copy(batch, i);
    }
    return end();
  }

  void copy(Transactions batch, int write) {
    if (!batch.isRead(write)) {
      note(batch.keys().get(write));
      writes.values().add(batch.values(), write);
    }
  }

  void write(long key, byte @Nullable [] value) {
    note(key);
    writes.values().add(value);
  }

  /** Ends the open transaction, and returns its version. */
  long end() {
    writes.ends().add(writes.keys().size());
    return version();
  }

  /** Leaves versions unused until the next transaction would be the first of a position. */
  void endPosition(int step) {
    while (version() % step != 0) {
      end();
    }
  }

  /** Whether a transaction may write a row that an earlier one of the open position wrote. */
  boolean overlapsPosition(Transactions batch, int transaction, int step) {
    for (int i = batch.firstWrite(transaction); i < batch.endWrite(transaction); i++) {
      if (recent.changedSince(batch.keys().get(i), version() - version() % step)) {
        return true;
      }
    }
    return false;
  }

  /** The leader knows a row's value only if this entry writes it. */
  private boolean holds(long key, Values expected, int i) {
    long transaction = recent.lastWrittenBy(key) - base - 1;
    if (transaction < 0) {
      return false;
    }
    int first = transaction == 0 ? 0 : (int) writes.ends().get((int) transaction - 1);
    for (int write = (int) writes.ends().get((int) transaction) - 1; write >= first; write--) {
      if (writes.keys().get(write) == key) {
        return writes.values().same(write, expected, i);
      }
    }
    return false;
  }

  private void note(long key) {
    writes.keys().add(key);
    recent.add(key, version() + 1);
  }
}
