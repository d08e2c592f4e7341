package io.ledgerwatch.harness.check;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.audit.capture.Piece;
import io.ledgerwatch.audit.capture.SlotTallier;
import io.ledgerwatch.wire.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads a copy's slots and markers beside its accounts. The snapshot counts only with all of them.
 * A borrower need not have the markers, so they are not waited for.
 */
final class SlotScan {
  private final String copy;
  private final Window window;
  private final List<KeyRange> ranges;
  private final Consumer<TalliedRead> done;
  private final List<TalliedRead> tables = new ArrayList<>();
  private @Nullable TalliedRead accounts;

  /** Starts to read. {@code done} gets the accounts, or a gap if any part is gone. */
  SlotScan(Loop loop, CopyReader reader, String copy, Window window, Consumer<TalliedRead> done) {
    this.copy = copy;
    this.window = window;
    this.done = done;
    ranges =
        reader.auditors().layout().hasOwnSlots(copy)
            ? SlotTallier.RANGES
            : List.of(KeyRange.table(Keys.RECEIPTS));
    long startedAt = loop.nanoTime();
    for (KeyRange range : ranges) {
      reader.read(
          Piece.snapshot(copy, range, window.own(copy)),
          table -> {
            tables.add(table);
            if (tables.size() == ranges.size()) {
              window.scanNanos = Math.min(window.scanNanos, loop.nanoTime() - startedAt);
            }
            finishIfRead();
          });
    }
  }

  void accountsRead(TalliedRead reading) {
    accounts = reading;
    finishIfRead();
  }

  private void finishIfRead() {
    if (accounts == null || tables.size() < ranges.size()) {
      return;
    }
    TalliedRead slots = tables.stream().reduce(TalliedRead::plus).orElseThrow();
    if (slots.isGap() || accounts.isGap()) {
      done.accept(TalliedRead.GAP);
    } else {
      window.slots.put(copy, slots);
      done.accept(accounts);
    }
  }
}
