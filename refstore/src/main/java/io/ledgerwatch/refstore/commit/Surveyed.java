package io.ledgerwatch.refstore.commit;

import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.refstore.feed.Numbers;

/**
 * A batch, with all that the sequencer needs to know of its values. The thread that decodes the
 * batch works this out, so that the one thread through which every commit passes reads no value.
 */
final class Surveyed {
  private static final long READ = -1;

  private final Transactions batch;

  /** For each write, {@link #READ} or its {@link #amount}. */
  private final long[] notes;

  Surveyed(Transactions batch) {
    this.batch = batch;
    notes = new long[batch.keys().size()];
    for (int i = 0; i < notes.length; i++) {
      if (batch.isRead(i)) {
        notes[i] = READ;
      } else if (Keys.table(batch.keys().get(i)) == Keys.RECEIPTS) {
        notes[i] = Math.max(0, Numbers.amount(batch.values(), i));
      }
    }
  }

  Transactions batch() {
    return batch;
  }

  @SuppressWarnings("ReferenceEquality")
  boolean has(Transactions other) {
    return batch == other;
  }

  boolean isRead(int write) {
    return notes[write] == READ;
  }

  /** What the transfer of a receipt moved; 0 for any other write. */
  long amount(int write) {
    return notes[write];
  }
}
