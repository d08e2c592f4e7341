package io.ledgerwatch.harness.reads;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.TransferId;
import java.util.function.Consumer;
import org.agrona.collections.Long2LongHashMap;

/**
 * The last transfer of each stream that a copy's history has shown. If a fence then finds it
 * absent, the store has dropped its tail, whatever its tokens say.
 */
final class ShownReceipts {
  private final Long2LongHashMap lastShown = new Long2LongHashMap(-1);
  private final Consumer<TransferId> takenBack;

  ShownReceipts(Consumer<TransferId> takenBack) {
    this.takenBack = takenBack;
  }

  void take(Changes page) {
    for (int i = 0; i < page.size(); i++) {
      long key = page.keys().get(i);
      boolean matters = Keys.table(key) == Keys.RECEIPTS && !isFollowedInItsStream(page, i);
      Receipt shown = matters ? Receipt.read(page.after(), i) : null;
      if (shown == null) {
        continue;
      }
      long stream = Streams.ofSlotKey(key);
      if (!shown.fences()) {
        lastShown.put(stream, shown.sequence());
      } else if (lastShown.get(stream) == shown.sequence()
          && Receipt.reached(shown) <= shown.sequence()) {
        takenBack.accept(new TransferId(stream, shown.sequence()));
      }
    }
  }

  /** Whether it is a transfer, and the next change is another one of the same stream. */
  private static boolean isFollowedInItsStream(Changes page, int i) {
    return i + 1 < page.size()
        && (page.keys().get(i) ^ page.keys().get(i + 1)) < Streams.MAX_SLOTS
        && !Receipt.endsLikeAFence(page.after(), i)
        && !Receipt.endsLikeAFence(page.after(), i + 1);
  }
}
