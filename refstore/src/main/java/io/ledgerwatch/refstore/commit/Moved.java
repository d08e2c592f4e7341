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

  static Moved by(CommitEntry.Writes writes, long last) {
    long first = 0;
    long transfers = 0;
    long sum = 0;
    long largest = 0;
    for (int t = 0, from = 0; t < writes.versions(); t++) {
      int to = (int) writes.ends().get(t);
      if (to - from > 1) {
        long amount = Numbers.amount(writes.values(), to - 1);
        first = transfers++ == 0 ? last - writes.versions() + t + 1 : first;
        sum = saturated(sum + amount);
        largest = Math.max(largest, amount);
      }
      from = to;
    }
    return new Moved(first, transfers, sum, largest);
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
