package io.ledgerwatch.audit;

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
    boolean settled) {

  /** The transfer that a receipt describes, with no word from the log. */
  public static Transfer unknown(long stream, Receipt receipt) {
    return new Transfer(
        stream,
        receipt.sequence(),
        receipt.from(),
        receipt.to(),
        receipt.amount(),
        Outcome.UNKNOWN,
        0,
        false);
  }

  /** The name that users see, such as {@code w17-1-5012}. */
  public String id() {
    return TransferId.of(this).toString();
  }

  /** By how much it changes an account. */
  public long move(long account) {
    return (account == to ? amount : 0) - (account == from ? amount : 0);
  }

  public Receipt receipt() {
    return new Receipt(sequence, from, to, amount);
  }
}
