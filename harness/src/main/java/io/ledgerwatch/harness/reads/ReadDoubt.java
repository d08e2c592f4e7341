package io.ledgerwatch.harness.reads;

import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.WrongReads;
import io.ledgerwatch.audit.WrongReads.Row;
import org.jspecify.annotations.Nullable;

/**
 * Reads that only the audit can judge: it knows whether the copy had stored what they lacked, and
 * whether another transfer undid it.
 *
 * @param since a heartbeat that some copy showed before the transfer was sent
 * @param until one that this copy showed after the reads, in the same life
 * @param receipt that of the transfer, if the reads had it and lacked a leg
 * @param usual whether a sound store gives such reads all the time, so that they bar nothing once
 *     the history to check them against is gone
 * @param unprovable whether an unreported restart may explain them, so that they can only be
 *     cleared
 */
public record ReadDoubt(
    WrongReads reads,
    Heartbeat since,
    Heartbeat until,
    @Nullable Slot receipt,
    boolean usual,
    boolean unprovable)
    implements Suspicion.OfARead {
  public ReadDoubt(
      WrongReads reads, Heartbeat since, Heartbeat until, @Nullable Slot receipt, boolean usual) {
    this(reads, since, until, receipt, usual, false);
  }

  /** A slot, and what it has {@link io.ledgerwatch.audit.Receipt#reached} with that transfer. */
  public record Slot(long key, long reached) {}

  @Override
  public Row read() {
    return reads.rows().get(0);
  }

  public ReadDoubt endingAt(Heartbeat later) {
    return new ReadDoubt(reads, since, later, receipt, usual, unprovable);
  }

  ReadDoubt withoutProof() {
    return new ReadDoubt(reads, since, until, receipt, usual, true);
  }
}
