package io.ledgerwatch.harness.check;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.audit.capture.Piece;
import io.ledgerwatch.audit.capture.SlotTallier;
import io.ledgerwatch.wire.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads a copy's slots and markers beside its accounts. The snapshot counts only with all three.
 */
final class SlotScan {
  private final String copy;
  private final Window window;
  private final Consumer<TalliedRead> done;
  private final List<TalliedRead> tables = new ArrayList<>();
  private @Nullable TalliedRead accounts;

  /** Starts to read. {@code done} gets the accounts, or a gap if any part is gone. */
  SlotScan(Loop loop, CopyReader reader, String copy, Window window, Consumer<TalliedRead> done) {
    this.copy = copy;
    this.window = window;
    this.done = done;
    long startedAt = loop.nanoTime();
    for (KeyRange range : SlotTallier.RANGES) {
      reader.read(
          Piece.snapshot(copy, range, window.own(copy)),
          table -> {
            tables.add(table);
            if (tables.size() == SlotTallier.RANGES.size()) {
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
    if (accounts == null || tables.size() < SlotTallier.RANGES.size()) {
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
