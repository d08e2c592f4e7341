package io.ledgerwatch.harness.reads;

import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.audit.Heartbeat;
import org.jspecify.annotations.Nullable;

/**
 * Two reads in a row that gave one account different balances, on a copy that cannot read the past.
 * The copy's history must have both at about that time.
 *
 * @param atMillis by the reader's own clock
 * @param since the heartbeat that the first read showed
 * @param until the heartbeat that the second read showed. If {@code before} is null, a later one
 *     that was written after that read, and up to which the copy answered without a break
 * @param before the copy's state before the first read; null if its adapter cannot tell of restarts
 */
public record BalanceChange(
    String copy,
    long account,
    long from,
    long to,
    long atMillis,
    Heartbeat since,
    Heartbeat until,
    @Nullable CopyState before) {
  /** The ordinal of a heartbeat that was written after both reads. */
  public long through() {
    return until.ordinal() + (before == null ? 0 : BalanceChanges.HEARTBEATS_AHEAD);
  }
}
