package io.ledgerwatch.audit.capture;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Longs;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.TransferId;
import java.util.function.LongPredicate;

/**
 * The transfers that a stretch of history shows, column by column.
 *
 * @param digests {@link Receipt#digest} of each; another number if it is not in its own slot
 * @param moved what they do to the {@link Weights} of all balances
 */
public record Receipts(Longs streams, Longs sequences, Longs positions, Longs digests, long moved) {
  public Receipts(int capacity) {
    this(new Longs(capacity), new Longs(capacity), new Longs(capacity), new Longs(capacity), 0);
  }

  /** Those of some streams, whose rings have so many slots. */
  public static Receipts of(Capture capture, long hashKey, int slots, LongPredicate streams) {
    Receipts receipts = new Receipts(1024);
    Weights.Sum moved = new Weights.Sum();
    for (Changes page : capture.changes()) {
      for (int i = 0; i < page.size(); i++) {
        long key = page.keys().get(i);
        boolean wanted = Keys.table(key) == Keys.RECEIPTS && streams.test(Streams.ofSlotKey(key));
        Receipt receipt = wanted ? Receipt.read(page.after(), i) : null;
        if (receipt != null && !receipt.fences()) {
          receipts.streams.add(Streams.ofSlotKey(key));
          receipts.sequences.add(receipt.sequence());
          receipts.positions.add(page.versions().get(i));
          int digest = receipt.digest(hashKey);
          receipts.digests.add(Streams.isSlotOf(key, receipt.sequence(), slots) ? digest : ~digest);
          moved.move(hashKey, receipt);
        }
      }
    }
    return new Receipts(
        receipts.streams, receipts.sequences, receipts.positions, receipts.digests, moved.value());
  }

  /**
   * These and some later ones. It takes over the columns, so this record must not be used again.
   */
  public Receipts followedBy(Receipts later) {
    for (int i = 0; i < later.size(); i++) {
      streams.add(later.streams.get(i));
      sequences.add(later.sequences.get(i));
      positions.add(later.positions.get(i));
      digests.add(later.digests.get(i));
    }
    return new Receipts(streams, sequences, positions, digests, Weights.plus(moved, later.moved));
  }

  /** The receipts of one transfer. They do not say what it has moved. */
  public Receipts only(TransferId id) {
    Receipts its = new Receipts(1);
    for (int i = 0; i < size(); i++) {
      if (id(i).equals(id)) {
        its.streams.add(id.stream());
        its.sequences.add(id.sequence());
        its.positions.add(positions.get(i));
        its.digests.add(digests.get(i));
      }
    }
    return its;
  }

  public int size() {
    return streams.size();
  }

  public TransferId id(int i) {
    return new TransferId(streams.get(i), sequences.get(i));
  }
}
