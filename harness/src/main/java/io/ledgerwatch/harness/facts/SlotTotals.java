package io.ledgerwatch.harness.facts;

import org.jspecify.annotations.Nullable;

/**
 * What a scan of the slots and markers must add up to at a heartbeat, as in a {@link
 * io.ledgerwatch.audit.capture.SlotTally}. A figure is null if neither a history nor the log has
 * carried it there from the last scan.
 *
 * @param scannedAt the position at which every copy's were last seen to be right, or alike
 * @param unprovenSince the last scan before a gap in every copy's history, until a later one has
 *     been held against the log; otherwise null
 */
public record SlotTotals(
    @Nullable Long reached, @Nullable Long text, long scannedAt, @Nullable Long unprovenSince) {
  public static final SlotTotals UNKNOWN = new SlotTotals(null, null, 0, null);

  /** No transfer has been sent yet. */
  public static SlotTotals opening(long position) {
    return new SlotTotals(0L, null, position, null);
  }

  /** With what the log's transfers have added. It has no record of the text of a slot. */
  public SlotTotals plus(long added) {
    return new SlotTotals(reached == null ? null : reached + added, null, scannedAt, unprovenSince);
  }

  public SlotTotals proven() {
    return new SlotTotals(reached, text, scannedAt, null);
  }
}
