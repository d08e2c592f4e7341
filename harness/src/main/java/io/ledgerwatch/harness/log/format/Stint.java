package io.ledgerwatch.harness.log.format;

import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Out;
import java.util.Map;

/**
 * The part of a stream that one writer writes. A later stint goes on at the offset and the sequence
 * number where the last one ended, and so uses the same slots. Seals, closures and replies are of
 * one stint, and say nothing of the next.
 *
 * @param since the offset at which it begins; {@link #UNKNOWN} to one that has only its number
 * @param answeredBefore how many settlements of earlier stints a reply has replaced
 * @param inherited the outcomes of the intents that the records leave open at that offset. They are
 *     the stint's first records
 */
public record Stint(int number, long since, long answeredBefore, Map<Long, Transfer> inherited) {
  public static final long UNKNOWN = Long.MAX_VALUE;
  public static final Stint FIRST = new Stint(0, 0, 0, Map.of());

  /** So many bits of a writer's mark hold the number. */
  static final int NUMBER_BITS = 21;

  private static final int STREAM_BITS = 40;

  public static Stint of(int number, long since) {
    return number == 0 ? FIRST : new Stint(number, since, 0, Map.of());
  }

  /** One number for a stream and a stint. A first stint's is its stream's id. */
  public static long id(long stream, int number) {
    return (long) number << STREAM_BITS | stream;
  }

  public static long streamOf(long id) {
    return id & ((1L << STREAM_BITS) - 1);
  }

  public static int numberOf(long id) {
    return (int) (id >>> STREAM_BITS);
  }

  /** Whether no further stint can be numbered. */
  public boolean isLast() {
    return number == (1 << NUMBER_BITS) - 1;
  }

  static Stint read(In in) {
    return new Stint(
        in.count(), in.unsigned(), in.unsigned(), Closure.bySequence(Codec.transfers(in)));
  }

  void write(Out out) {
    out.unsigned(number).unsigned(since).unsigned(answeredBefore);
    Codec.writeTransfers(out, inherited.values());
  }

  /** What either knows of one stint. */
  Stint merge(Stint other) {
    return new Stint(
        number,
        Math.min(since, other.since),
        Math.max(answeredBefore, other.answeredBefore),
        Closure.both(inherited, other.inherited));
  }
}
