package io.ledgerwatch.api;

import java.util.ArrayList;
import java.util.List;

/**
 * A batch of independent transactions, column by column. A transaction is a run of writes, and
 * every write is conditional: the whole transaction commits only if none of its rows has changed
 * since it was read. A store may test that by the stamp or by the expected value, whichever it has.
 *
 * <p>A write whose new value is the expected one is only a <i>read</i>: see {@link #isRead}.
 *
 * @param ends for each transaction, the index after its last write
 * @param stamps for each write, the stamp from {@link LatestRows}
 * @param expected for each write, the value that was read; absent if there was no row
 * @param values for each write, the new value; absent deletes the row
 * @param payments none, or in the style {@link Style#CUSTOM} one for each transfer, in place of the
 *     writes to its accounts
 */
public record Transactions(
    Longs ends, Longs keys, Longs stamps, Values expected, Values values, List<Payment> payments) {
  /**
   * The stamp of a write that replaces what an earlier transaction of its batch writes. It holds
   * only if the row has the expected value. Only a store that {@link Store#takesChains} gets one,
   * and such a store never gives this stamp to a row.
   */
  public static final long CHAINED = -1;

  /** For each write, where two balances go with one receipt. */
  private static final int USUAL_BYTES = 11;

  /** A batch with no payments so far. */
  public Transactions(Longs ends, Longs keys, Longs stamps, Values expected, Values values) {
    this(ends, keys, stamps, expected, values, new ArrayList<>());
  }

  /** An empty batch with room for about this many writes. */
  public Transactions(int writes) {
    this(
        new Longs(writes / 2),
        new Longs(writes),
        new Longs(writes),
        new Values(writes, writes * USUAL_BYTES),
        new Values(writes, writes * USUAL_BYTES));
  }

  /** The number of transactions. */
  public int size() {
    return ends.size();
  }

  public int firstWrite(int transaction) {
    return transaction == 0 ? 0 : endWrite(transaction - 1);
  }

  public int endWrite(int transaction) {
    return (int) ends.get(transaction);
  }

  /** Adds to the open transaction a write that replaces row {@code row} of a read. */
  public void write(long key, LatestRows read, int row, byte[] value, int length) {
    keys.add(key);
    stamps.add(read.stamps().get(row));
    expected.add(read.values(), row);
    values.add(value, 0, length);
  }

  /** Adds to the open transaction a row that it depends on, and leaves as it was read. */
  public void read(long key, LatestRows read, int row) {
    keys.add(key);
    stamps.add(read.stamps().get(row));
    expected.add(read.values(), row);
    values.add(read.values(), row);
  }

  /**
   * Whether an entry is a read. The transaction reads that row as an application would, and is
   * refused unless the row is as expected. The row is not written, and shows in no history. Only an
   * adapter that {@link StoreAdapter#takesReads} is sent one.
   */
  public boolean isRead(int write) {
    return expected.same(write, values, write);
  }

  /** Adds to the open transaction a write that replaces an earlier write of this batch. */
  public void chain(int earlier, byte[] value, int length) {
    keys.add(keys.get(earlier));
    stamps.add(CHAINED);
    expected.add(values, earlier);
    values.add(value, 0, length);
  }

  /** Closes the open transaction. */
  public void end() {
    ends.add(keys.size());
  }

  /** Closes the open transaction, which also makes a payment. */
  public void end(Payment payment) {
    payments.add(payment);
    end();
  }

  /**
   * A batch of some of these transactions, none of which may be chained to one that is left out.
   */
  public Transactions only(int... transactions) {
    Transactions some = new Transactions(transactions.length);
    for (int transaction : transactions) {
      for (int write = firstWrite(transaction); write < endWrite(transaction); write++) {
        some.keys.add(keys.get(write));
        some.stamps.add(stamps.get(write));
        some.expected.add(expected, write);
        some.values.add(values, write);
      }
      if (!payments.isEmpty()) {
        some.payments.add(payments.get(transaction));
      }
      some.end();
    }
    return some;
  }
}
