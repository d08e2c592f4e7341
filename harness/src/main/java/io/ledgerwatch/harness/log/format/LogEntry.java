package io.ledgerwatch.harness.log.format;

import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Out;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One change to what a log node holds. Segments are made of entries, and so are the messages that
 * copy a stream. Applying one twice does no harm.
 */
public sealed interface LogEntry
    permits LogEntry.Piece,
        LogEntry.Seal,
        LogEntry.Wiped,
        LogEntry.CopyLost,
        LogEntry.Birth,
        Closure {
  int PIECE = 0;
  int SEAL = 1;
  int CLOSURE = 2;
  int WIPED = 4;
  int COPY_LOST = 5;

  void write(Out out);

  static LogEntry read(In in) {
    return read(in.count(), in);
  }

  static LogEntry read(int tag, In in) {
    return switch (tag) {
      case PIECE -> Birth.ifOne(Piece.read(in, Cursor::read));
      case SEAL -> new Seal(in.unsigned());
      case CLOSURE -> Closure.read(in);
      case WIPED -> new Wiped(in.flag());
      case COPY_LOST -> new CopyLost(in.unsigned(), in.flag());
      default -> throw new IllegalArgumentException("no entry has the tag " + tag);
    };
  }

  static void readAll(In in, Consumer<LogEntry> sink) {
    while (in.remaining() > 0) {
      sink.accept(read(in));
    }
  }

  /**
   * Whole records of a stream, from an offset on. An empty piece makes the stream known.
   *
   * @param copy whether a log node has taken it, so that it may pass a seal
   * @param base the cursor at the offset, if the sender has trimmed what the receiver lacks
   * @param records never read from directly, so that it keeps its position
   */
  record Piece(long stream, boolean copy, @Nullable Cursor base, long offset, In records)
      implements LogEntry {
    public static Piece empty(long stream, @Nullable Cursor base) {
      return new Piece(stream, true, base, base == null ? 0 : base.offset(), new In(new byte[0]));
    }

    public static Piece read(In in, Function<In, Cursor> cursor) {
      long stream = in.unsigned();
      boolean copy = in.flag();
      Cursor base = in.flag() ? cursor.apply(in) : null;
      long offset = in.unsigned();
      int length = in.count();
      return new Piece(stream, copy, base, offset, new In(in.array(), in.skip(length), length));
    }

    /** The records from an offset on, unless there are none or they would leave a gap. */
    public Optional<In> after(long known) {
      if (known < offset || known >= end()) {
        return Optional.empty();
      }
      int skipped = (int) (known - offset);
      return Optional.of(
          new In(records.array(), records.skip(0) + skipped, records.remaining() - skipped));
    }

    /** The same, as a node stores it once it has taken it. */
    public Piece asCopy() {
      return new Piece(stream, true, base, offset, records);
    }

    public long end() {
      return offset + records.remaining();
    }

    @Override
    public void write(Out out) {
      out.unsigned(PIECE).unsigned(stream).flag(copy).flag(base != null);
      if (base != null) {
        base.write(out);
      }
      out.unsigned(offset).unsigned(records.remaining());
      out.raw(records.array(), records.skip(0), records.remaining());
    }
  }

  /**
   * The random mark that a stream's writer drew for its stint. It comes before the records, as an
   * empty piece at an offset that no stream reaches, which any reader of the format passes over.
   */
  record Birth(long stream, long mark) implements LogEntry {
    private static final long LEAST_FIRST_MARK = 1L << 62;

    /** The marks of later stints begin here. Each has its stint's number above the random bits. */
    private static final long LEAST_MARK = 1L << 61;

    private static final int RANDOM_BITS = 61 - Stint.NUMBER_BITS;

    public static long markOf(long random, int stint) {
      return stint == 0
          ? LEAST_FIRST_MARK | random >>> 2
          : LEAST_MARK | (long) stint << RANDOM_BITS | random >>> (Long.SIZE - RANDOM_BITS);
    }

    public int stint() {
      return mark >= LEAST_FIRST_MARK ? 0 : (int) ((mark - LEAST_MARK) >>> RANDOM_BITS);
    }

    static LogEntry ifOne(Piece piece) {
      return piece.offset() >= LEAST_MARK ? new Birth(piece.stream(), piece.offset()) : piece;
    }

    @Override
    public void write(Out out) {
      new Piece(stream, true, null, mark, new In(new byte[0])).write(out);
    }
  }

  /** From here on, the node takes and acknowledges nothing from the stream's writer. */
  record Seal(long stream) implements LogEntry {
    @Override
    public void write(Out out) {
      out.unsigned(SEAL).unsigned(stream);
    }
  }

  /** Whether the node began with an empty disk, and has not yet learnt which streams there are. */
  record Wiped(boolean wiped) implements LogEntry {
    @Override
    public void write(Out out) {
      out.unsigned(WIPED).flag(wiped);
    }
  }

  /** Whether the node is known to have lost its copy of a stream, and has not yet caught up. */
  record CopyLost(long stream, boolean copyLost) implements LogEntry {
    @Override
    public void write(Out out) {
      out.unsigned(COPY_LOST).unsigned(stream).flag(copyLost);
    }
  }
}
