package io.ledgerwatch.audit;

import io.ledgerwatch.audit.workload.Leg;
import io.ledgerwatch.audit.workload.Operation;
import java.util.List;

/**
 * An intent and what is known of its outcome. Sequence numbers start at 0 in each stream.
 *
 * @param version the position that the store's reply gave, or its slot if it was settled; else 0
 * @param settled whether the outcome was read from its slot, rather than told by the store
 */
public record Transfer(
    long stream,
    long sequence,
    long from,
    long to,
    long amount,
    Outcome outcome,
    long version,
    boolean settled,
    @ZeroIfAbsent long feeAccount,
    @ZeroIfAbsent long fee,
    @ZeroIfAbsent long back,
    List<Leg> further)
    implements Operation {

  /** A plain one. */
  public Transfer(
      long stream,
      long sequence,
      long from,
      long to,
      long amount,
      Outcome outcome,
      long version,
      boolean settled) {
    this(stream, sequence, from, to, amount, outcome, version, settled, 0, 0, 0, List.of());
  }

  public static Transfer of(
      long stream, Receipt intent, Outcome outcome, long version, boolean settled) {
    return new Transfer(
        stream,
        intent.sequence(),
        intent.from(),
        intent.to(),
        intent.amount(),
        outcome,
        version,
        settled,
        intent.feeAccount(),
        intent.fee(),
        intent.back(),
        intent.further());
  }

  /** The transfer that a receipt describes, with no word from the log. */
  public static Transfer unknown(long stream, Receipt receipt) {
    return of(stream, receipt, Outcome.UNKNOWN, 0, false);
  }

  /** The name that users see, such as {@code w17-1-5012}. */
  public String id() {
    return TransferId.of(this).toString();
  }

  /** The name of the transfer that it repeats; its own if it is no repeat. */
  public String originalId() {
    return new TransferId(stream, sequence - back).toString();
  }

  /** Whether it had no reply, and was settled as aborted. */
  public boolean wasFenced() {
    return settled && outcome == Outcome.ABORTED;
  }

  public Receipt receipt() {
    return new Receipt(sequence, from, to, amount, feeAccount, fee, back, further);
  }
}
