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
 * @param before the copy's state before the first read. If its adapter cannot tell of restarts,
 *     that is {@link CopyState#UNKNOWN} until the later heartbeat has come, and null from then on
 * @param livedThrough the latest heartbeat that the copy is known to have shown in that state
 * @param old whether the audit may have been past it when it was read, as when a copy is filled
 *     again. If its history is gone, it counts as a read that was not made
 */
public record BalanceChange(
    Serial serial,
    String copy,
    long account,
    long from,
    long to,
    long atMillis,
    Heartbeat since,
    Heartbeat until,
    @Nullable CopyState before,
    Heartbeat livedThrough,
    boolean old) {
  /** Each process counts the changes that it sees on each copy. */
  public record Serial(String origin, long number) {}

  /** The ordinal of a heartbeat that was written after both reads. */
  public long through() {
    return until.ordinal() + (before == null ? 0 : BalanceChanges.HEARTBEATS_AHEAD);
  }

  /** Whether a restart that nothing reports may yet explain it. */
  public boolean provisional() {
    return CopyState.UNKNOWN.equals(before);
  }

  /** The same, once the copy has answered without a break up to a later heartbeat. */
  BalanceChange unbrokenUntil(Heartbeat later) {
    return new BalanceChange(
        serial, copy, account, from, to, atMillis, since, later, null, livedThrough, old);
  }
}
