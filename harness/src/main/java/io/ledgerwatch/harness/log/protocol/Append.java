package io.ledgerwatch.harness.log.protocol;

import io.ledgerwatch.harness.log.format.Codec;
import io.ledgerwatch.harness.log.format.LogEntry;
import io.ledgerwatch.harness.log.format.Stint;
import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Out;
import java.util.List;

/**
 * What a worker node sends a log node: the new records of all its streams there.
 *
 * @param incarnation the one of that node's incarnations that the worker last heard from
 */
public record Append(long incarnation, List<Part> parts) {
  public static Append read(In in) {
    return new Append(
        in.fixed(),
        Codec.list(
            in,
            from ->
                new Part(
                    (LogEntry.Piece) LogEntry.read(from),
                    from.fixed(),
                    from.unsigned(),
                    from.flag(),
                    from.flag())));
  }

  public Out write() {
    int bytes = parts.stream().mapToInt(part -> part.piece().records().remaining() + 28).sum();
    return Codec.write(
        new Out(bytes + 32).fixed(incarnation),
        parts,
        (part, out) -> {
          part.piece().write(out);
          out.fixed(part.mark()).unsigned(part.since()).flag(part.fresh()).flag(part.last());
        });
  }

  /**
   * The records of one stream.
   *
   * @param mark as in {@link LogEntry.Birth}
   * @param since as in {@link Stint}
   * @param fresh whether the stint was opened during that incarnation
   * @param last whether the writer has no record after these
   */
  public record Part(LogEntry.Piece piece, long mark, long since, boolean fresh, boolean last) {
    public LogEntry.Birth birth() {
      return new LogEntry.Birth(piece.stream(), mark);
    }
  }

  /**
   * What the node holds of one stream, on its disk.
   *
   * @param counts whether this is an acknowledgement: the node knows that it never took a seal
   * @param verified every transfer below this sequence number is verified
   */
  public record Ack(long length, boolean counts, boolean sealed, long verified) {
    public static final Ack RETIRED = new Ack(0, false, true, Long.MAX_VALUE);

    public static Ack read(In in) {
      return new Ack(in.unsigned(), in.flag(), in.flag(), in.unsigned());
    }

    public void write(Out out) {
      out.unsigned(length).flag(counts).flag(sealed).unsigned(verified);
    }
  }

  /** The answer, with one acknowledgement for each part. */
  public record Reply(long incarnation, List<Ack> acks) {
    public static Reply read(In in) {
      return new Reply(in.fixed(), Codec.list(in, Ack::read));
    }

    public Out write() {
      return Codec.write(new Out(16 + 12 * acks.size()).fixed(incarnation), acks, Ack::write);
    }
  }
}
