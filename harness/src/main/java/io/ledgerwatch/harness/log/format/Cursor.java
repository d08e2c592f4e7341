package io.ledgerwatch.harness.log.format;

import io.ledgerwatch.audit.Counts;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Out;
import java.util.List;

/**
 * A place between two records of a stream, with the sum of all that came before it. Reading can
 * start at any cursor, which is how counts outlive trimmed records.
 *
 * @param offset in bytes, from the start of the stream
 * @param origin the position from which the next outcomes count theirs
 * @param open the intents before it that have no definite outcome before it, in order
 * @param ended whether its writer has ended the stream here
 */
public record Cursor(
    long offset,
    long origin,
    Counts counts,
    Acknowledged acknowledged,
    List<Receipt> open,
    boolean ended) {
  public static final Cursor START =
      new Cursor(0, 0, Counts.ZERO, Acknowledged.NONE, List.of(), false);

  public static Cursor read(In in) {
    return new Cursor(
        in.unsigned(),
        in.unsigned(),
        Codec.counts(in),
        Acknowledged.read(in),
        Codec.list(in, Codec::receipt),
        in.flag());
  }

  public void write(Out out) {
    Codec.write(out.unsigned(offset).unsigned(origin), counts);
    acknowledged.write(out);
    Codec.write(out, open, Codec::writeReceipt).flag(ended);
  }

  public long nextSequence() {
    return counts.recorded();
  }

  /** No outcome after this place has a lower sequence number. */
  public long firstOpen() {
    return open.isEmpty() ? nextSequence() : open.get(0).sequence();
  }
}
