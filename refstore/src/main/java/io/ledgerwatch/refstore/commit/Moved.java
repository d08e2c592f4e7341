package io.ledgerwatch.refstore.commit;

import io.ledgerwatch.refstore.feed.CommitEntry;
import io.ledgerwatch.refstore.feed.Numbers;
import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Out;

/**
 * The transfers in a stretch of the log, counted so that a strike can say what it lost. A transfer
 * is a transaction of several writes.
 *
 * @param first the version of the first; 0 if there is none
 */
record Moved(long first, long transfers, long amount, long largest) {
  static final Moved NOTHING = new Moved(0, 0, 0, 0);

  /** Counts one transaction after another. */
  static final class Counter {
    private long first;
    private long transfers;
    private long sum;
    private long largest;

    /** Takes a transaction, with the amount that its last write names. */
    void count(long version, int writes, long amount) {
      if (writes > 1) {
        first = transfers++ == 0 ? version : first;
        sum = saturated(sum + amount);
        largest = Math.max(largest, amount);
      }
    }

    Moved total() {
      return new Moved(first, transfers, sum, largest);
    }
  }

  static Moved by(CommitEntry.Writes writes, long last) {
    Counter counter = new Counter();
    for (int t = 0, from = 0; t < writes.versions(); t++) {
      int to = (int) writes.ends().get(t);
      long amount = to == from ? 0 : Numbers.amount(writes.values(), to - 1);
      counter.count(last - writes.versions() + t + 1, to - from, amount);
      from = to;
    }
    return counter.total();
  }

  static Moved read(In in) {
    return new Moved(in.unsigned(), in.unsigned(), in.unsigned(), in.unsigned());
  }

  void write(Out out) {
    out.unsigned(first).unsigned(transfers).unsigned(amount).unsigned(largest);
  }

  Moved then(Moved later) {
    return new Moved(
        transfers == 0 || (later.transfers > 0 && later.first < first) ? later.first : first,
        transfers + later.transfers,
        saturated(amount + later.amount),
        Math.max(largest, later.largest));
  }

  private static long saturated(long sum) {
    return sum < 0 ? Long.MAX_VALUE : sum;
  }
}
