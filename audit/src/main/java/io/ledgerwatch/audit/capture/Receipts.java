package io.ledgerwatch.audit.capture;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Longs;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.TransferId;

/**
 * The transfers that a stretch of history shows, column by column.
 *
 * @param digests {@link Receipt#digest} of each
 */
public record Receipts(Longs streams, Longs sequences, Longs positions, Longs digests) {
  public Receipts(int capacity) {
    this(new Longs(capacity), new Longs(capacity), new Longs(capacity), new Longs(capacity));
  }

  public static Receipts of(Capture capture, long hashKey) {
    Receipts receipts = new Receipts(1024);
    for (Changes page : capture.changes()) {
      for (int i = 0; i < page.size(); i++) {
        long key = page.keys().get(i);
        Receipt receipt = Keys.table(key) == Keys.RECEIPTS ? Receipt.read(page.after(), i) : null;
        if (receipt != null && !receipt.fences()) {
          receipts.streams.add(Streams.ofSlotKey(key));
          receipts.sequences.add(receipt.sequence());
          receipts.positions.add(page.versions().get(i));
          receipts.digests.add(receipt.digest(hashKey));
        }
      }
    }
    return receipts;
  }

  public int size() {
    return streams.size();
  }

  public TransferId id(int i) {
    return new TransferId(streams.get(i), sequences.get(i));
  }
}
