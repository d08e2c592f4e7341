package io.ledgerwatch.harness.log.disk;

import io.ledgerwatch.harness.log.format.Acknowledged;
import io.ledgerwatch.harness.log.format.Closure;
import io.ledgerwatch.harness.log.format.Codec;
import io.ledgerwatch.harness.log.format.Cursor;
import io.ledgerwatch.harness.log.format.LogEntry;
import io.ledgerwatch.wire.In;
import java.util.List;

/**
 * Reads the entries of segment format 1, so that the kept logs of the first release still open.
 * Records are the same in both formats. Cursors had no acknowledged total and no open intents,
 * closures had only settlements, and retired streams had one total between several.
 */
final class SegmentFormatOne {
  private static final int RETIRED = 3;

  private SegmentFormatOne() {}

  static LogEntry read(In in) {
    int tag = in.count();
    return switch (tag) {
      case LogEntry.PIECE -> LogEntry.Piece.read(in, SegmentFormatOne::cursor);
      // That release kept no replies, so its settlements stand.
      case LogEntry.CLOSURE ->
          Closure.of(in.unsigned(), in.unsigned(), Codec.transfers(in)).excuse();
      case RETIRED -> retired(in);
      default -> LogEntry.read(tag, in);
    };
  }

  private static Cursor cursor(In in) {
    long offset = in.unsigned();
    long origin = in.unsigned();
    in.unsigned();
    return new Cursor(offset, origin, Codec.counts(in), Acknowledged.NONE, List.of(), in.flag());
  }

  /** The total is not of this stream alone, so all that is taken from it is that it was there. */
  private static Closure retired(In in) {
    long stream = in.unsigned();
    in.unsigned();
    Codec.counts(in);
    return Closure.none(stream).retire(Cursor.START);
  }
}
