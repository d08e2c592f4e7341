package io.ledgerwatch.refstore.commit;

import io.ledgerwatch.api.Longs;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.api.Values;
import io.ledgerwatch.refstore.feed.CommitEntry;
import io.ledgerwatch.refstore.feed.Numbers;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The transactions of the next entry. Each write that joins it is noted among the recent ones. It
 * only points to the clients' values, which another thread gathers once it is complete.
 */
final class Draft {
  private final long previous;
  private final long base;
  private final RecentWrites recent;
  private final Longs ends;
  private final Longs keys;

  /**
   * For each write, the number of its value's column in the high half, and its index in the low.
   */
  private final Longs places;

  /** The first has the values that no client sent as they are. */
  private final List<Values> columns = new ArrayList<>(List.of(new Values(0)));

  private final Moved.Counter moved = new Moved.Counter();
  private @Nullable Surveyed source;
  private int ended;
  private long lastAmount;

  /** It follows the version {@code previous}, and its first transaction gets {@code base + 1}. */
  Draft(long previous, long base, RecentWrites recent, int capacity) {
    this.previous = previous;
    this.base = base;
    this.recent = recent;
    ends = new Longs(capacity / 3);
    keys = new Longs(capacity);
    places = new Longs(capacity);
  }

  /** Says which batch the next transactions come from. */
  void begin(Surveyed batch) {
    source = batch;
    columns.add(batch.batch().values());
  }

  boolean isEmpty() {
    return ends.size() == 0;
  }

  /** How many writes it has. */
  int size() {
    return keys.size();
  }

  long key(int write) {
    return keys.get(write);
  }

  /** The number that a write leaves, or {@link Numbers#NONE}. */
  long number(int write) {
    return Numbers.read(column(write), (int) places.get(write));
  }

  Moved moved() {
    return moved.total();
  }

  /** Copies the values of all its writes into one column. */
  CommitEntry.Writes gather() {
    Values values = new Values(size(), columns.stream().mapToInt(Values::byteCount).sum());
    for (int from = 0, to = 1; from < size(); to++) {
      if (to == size() || places.get(to) != places.get(to - 1) + 1) {
        int first = (int) places.get(from);
        values.addAll(column(from), first, first + to - from);
        from = to;
      }
    }
    return new CommitEntry.Writes(ends, keys, values);
  }

  /** The version of the last transaction that was ended. */
  long version() {
    return base + ends.size();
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
    Surveyed surveyed = source;
    if (surveyed == null || !surveyed.has(batch)) {
      if (!batch.isRead(write)) {
        write(batch.keys().get(write), batch.values().get(write));
      }
    } else if (!surveyed.isRead(write)) {
      note(batch.keys().get(write), columns.size() - 1, write, surveyed.amount(write));
    }
  }

  void write(long key, byte @Nullable [] value) {
    Values own = columns.get(0);
    own.add(value);
    note(key, 0, own.size() - 1, Numbers.amount(own, own.size() - 1));
  }

  /** Ends the open transaction, and returns its version. */
  long end() {
    ends.add(size());
    moved.count(version(), size() - ended, lastAmount);
    ended = size();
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
    if (transaction < 0 || transaction >= ends.size()) {
      return false;
    }
    int first = transaction == 0 ? 0 : (int) ends.get((int) transaction - 1);
    for (int write = (int) ends.get((int) transaction) - 1; write >= first; write--) {
      if (keys.get(write) == key) {
        return column(write).same((int) places.get(write), expected, i);
      }
    }
    return false;
  }

  private Values column(int write) {
    return columns.get((int) (places.get(write) >>> Integer.SIZE));
  }

  private void note(long key, int column, int index, long amount) {
    keys.add(key);
    places.add((long) column << Integer.SIZE | index);
    lastAmount = amount;
    recent.add(key, version() + 1);
  }
}
