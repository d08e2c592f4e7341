package io.ledgerwatch.audit.capture;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Values;
import io.ledgerwatch.audit.Hash;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.audit.workload.Workload;
import java.util.List;

/** Adds up the slots and markers in the pages of one piece, and passes over all other rows. */
public final class SlotTallier {
  /** The slots, and the markers that Ledgerwatch can have written. */
  public static final List<KeyRange> RANGES =
      List.of(
          KeyRange.table(Keys.RECEIPTS),
          new KeyRange(Keys.of(Keys.MARKERS, 0), Keys.of(Keys.MARKERS, Keys.FIRST_STRAY)));

  private static final KeyRange BOTH = new KeyRange(RANGES.get(0).from(), RANGES.get(1).to());

  private final Workload workload;
  private final long hashKey;
  private long reached;
  private long text;
  private long forged;

  public SlotTallier(Bank bank, Workload workload) {
    this.workload = workload;
    hashKey = Hash.key(bank.seed());
  }

  public static boolean counts(long key) {
    return BOTH.contains(key);
  }

  /** What one slot adds to {@link SlotTally#reached}. */
  public static long fingerprint(long hashKey, long key, long reached) {
    return reached == 0 ? 0 : Hash.mix(Hash.mix(hashKey, key), reached);
  }

  public void add(Rows page) {
    for (int i = 0; i < page.size(); i++) {
      add(page.keys().get(i), page.values(), i, 1, true);
    }
  }

  /** What a change leaves is judged by the other checks. */
  public void add(Changes page) {
    for (int i = 0; i < page.size(); i++) {
      add(page.keys().get(i), page.before(), i, -1, true);
      add(page.keys().get(i), page.after(), i, 1, false);
    }
  }

  public SlotTally result() {
    return new SlotTally(reached, text, forged);
  }

  private void add(long key, Values values, int i, int sign, boolean stored) {
    if (!counts(key) || values.isAbsent(i)) {
      return;
    }
    long row = Hash.mix(hashKey, key);
    text += sign * Hash.mix(row, values, i);
    if (Keys.table(key) == Keys.RECEIPTS) {
      Receipt held = Receipt.read(values, i);
      reached += sign * fingerprint(hashKey, key, Receipt.reached(held));
      forged += stored && !workload.allow(key, held) ? 1 : 0;
    }
  }
}
