package io.ledgerwatch.harness.reads;

import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.WrongReads;
import org.jspecify.annotations.Nullable;

/**
 * Reads that lacked a write of an acknowledged transfer, on a copy that cannot read the past. Only
 * the audit can say whether the copy had stored that write, and whether another undid it.
 *
 * @param since a heartbeat that some copy showed before the transfer was sent
 * @param until one that this copy showed after the reads, in the same life
 * @param receipt that of the transfer, if the reads had it and lacked a leg
 */
public record ReadDoubt(
    WrongReads reads, Heartbeat since, Heartbeat until, @Nullable Slot receipt) {
  /** A slot, and what it has {@link io.ledgerwatch.audit.Receipt#reached} with that transfer. */
  public record Slot(long key, long reached) {}
}
