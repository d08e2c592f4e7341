package io.ledgerwatch.api;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;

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
    expect(key, read, row);
    values.add(value, 0, length);
  }

  /** Adds to the open transaction the deletion of row {@code row} of a read. */
  public void delete(long key, LatestRows read, int row) {
    expect(key, read, row);
    values.addAbsent();
  }

  /** Adds to the open transaction a row that it depends on, and leaves as it was read. */
  public void read(long key, LatestRows read, int row) {
    expect(key, read, row);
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
      some.open(this, transaction);
      some.end();
    }
    return some;
  }

  /** This batch, in which some of the transactions also {@link #read} one row. */
  public Transactions withRead(IntPredicate transactions, long key, LatestRows row) {
    Transactions all = new Transactions(keys.size() + size());
    for (int transaction = 0; transaction < size(); transaction++) {
      all.open(this, transaction);
      if (transactions.test(transaction)) {
        all.read(key, row, 0);
      }
      all.end();
    }
    return all;
  }

  private void expect(long key, LatestRows read, int row) {
    keys.add(key);
    stamps.add(read.stamps().get(row));
    expected.add(read.values(), row);
  }

  /** Begins a transaction as a copy of one in another batch. */
  private void open(Transactions other, int transaction) {
    for (int write = other.firstWrite(transaction); write < other.endWrite(transaction); write++) {
      keys.add(other.keys.get(write));
      stamps.add(other.stamps.get(write));
      expected.add(other.expected, write);
      values.add(other.values, write);
    }
    if (!other.payments.isEmpty()) {
      payments.add(other.payments.get(transaction));
    }
  }
}
