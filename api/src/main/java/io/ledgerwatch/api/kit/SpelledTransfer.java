package io.ledgerwatch.api.kit;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.api.Values;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One transfer whose accounts are changed by a spelling. An adapter does not look at the spelling's
 * row counts: a leg that the server drops is committed, so that the audit finds it.
 *
 * @param transaction its number in its batch
 * @param legs the change to each account
 * @param oldReceipt what the slot must still hold; null if it had no row
 */
public record SpelledTransfer(
    int transaction,
    SortedMap<Long, Long> legs,
    long slot,
    @Nullable String oldReceipt,
    String receipt) {

  /** Empty unless the transaction changes accounts that exist, and writes one receipt. */
  public static Optional<SpelledTransfer> of(Transactions batch, int transaction) {
    SortedMap<Long, Long> legs = new TreeMap<>();
    SpelledTransfer found = null;
    for (int write = batch.firstWrite(transaction); write < batch.endWrite(transaction); write++) {
      long key = batch.keys().get(write);
      String old = text(batch.expected(), write);
      String now = text(batch.values(), write);
      if (Keys.table(key) == Keys.ACCOUNTS && old != null && now != null) {
        legs.put(Keys.index(key), Math.subtractExact(Long.parseLong(now), Long.parseLong(old)));
      } else if (Keys.table(key) == Keys.RECEIPTS && now != null && found == null) {
        found = new SpelledTransfer(transaction, legs, Keys.index(key), old, now);
      } else {
        return Optional.empty();
      }
    }
    return legs.isEmpty() ? Optional.empty() : Optional.ofNullable(found);
  }

  private static @Nullable String text(Values values, int i) {
    return values.isAbsent(i) ? null : new String(values.get(i), UTF_8);
  }
}
