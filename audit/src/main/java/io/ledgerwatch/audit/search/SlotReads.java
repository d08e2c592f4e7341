package io.ledgerwatch.audit.search;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.judge.Exhibit.SlotView;
import io.ledgerwatch.audit.judge.Text;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Reads a transfer's slot when its version is gone. A sealed stream's slots are not used again, so
 * the newest version still shows how it ended.
 */
final class SlotReads {
  private SlotReads() {}

  /** The slot on every copy within reach; nothing if none holds the receipt or the fence. */
  static List<SlotView> of(Inquiry inquiry, Transfer transfer) {
    Store store = inquiry.sources.store();
    long version = Collections.max(inquiry.reach.ask(store::newest).values());
    inquiry.reach.open(version, List.of());
    KeyRange range = Streams.slotKeys(transfer.stream());
    Map<String, List<Rows>> scans =
        inquiry.reach.ask(copy -> Reads.scan(store, copy, version, range));
    Optional<Long> slot =
        scans.values().stream()
            .flatMap(pages -> Reads.texts(pages, range).entrySet().stream())
            .filter(row -> isOf(transfer, Text.receipt(row.getKey(), row.getValue())))
            .map(Map.Entry::getKey)
            .findFirst();
    return slot.stream()
        .flatMap(
            key ->
                scans.entrySet().stream()
                    .map(
                        scan ->
                            new SlotView(
                                scan.getKey(), version, key, Reads.value(scan.getValue(), key))))
        .toList();
  }

  private static boolean isOf(Transfer transfer, @Nullable Receipt held) {
    return held != null && held.sequence() == transfer.sequence();
  }
}
