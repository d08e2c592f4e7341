package io.ledgerwatch.harness.log.format;

import io.ledgerwatch.audit.Counts;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.wire.In;
import java.util.List;
import java.util.function.Consumer;

/** Reads what {@link Encoder} wrote, from any cursor, and joins each outcome with its intent. */
public final class Decoder {

  /** Takes the fields of what is read, with no object for an outcome. */
  public interface Sink {
    /** The intent with the next sequence number. */
    default void intent(Receipt intent) {}

    /** A definite outcome, as {@link Transfer} describes it. */
    void outcome(long sequence, Outcome outcome, long position, boolean settled);
  }

  private final Sink sink;
  private final long stream;
  private final long firstSequence;
  private final Acknowledged.Builder acknowledged;
  private final OpenIntents open;

  private long offset;
  private long origin;
  private long committed;
  private long aborted;
  private long wereUnknown;
  private boolean ended;

  /** Gives each transfer whole, as its definite outcome is read. */
  public Decoder(long stream, Cursor start, Consumer<Transfer> transfers) {
    this(stream, start, new OpenIntents(start.firstOpen()), transfers);
  }

  public Decoder(long stream, Cursor start, Sink sink) {
    this(stream, start, new OpenIntents(start.firstOpen()), sink);
  }

  private Decoder(long stream, Cursor start, OpenIntents open, Consumer<Transfer> transfers) {
    this(
        stream,
        start,
        open,
        (sequence, outcome, position, settled) ->
            transfers.accept(Transfer.of(stream, open.get(sequence), outcome, position, settled)));
  }

  private Decoder(long stream, Cursor start, OpenIntents open, Sink sink) {
    this.stream = stream;
    this.sink = sink;
    this.open = open;
    acknowledged = new Acknowledged.Builder(start.acknowledged(), start.nextSequence());
    firstSequence = start.firstOpen();
    for (Receipt intent : start.open()) {
      open.passTo(intent.sequence());
      open.add(intent);
    }
    open.passTo(start.nextSequence());
    offset = start.offset();
    origin = start.origin();
    committed = start.counts().committed();
    aborted = start.counts().aborted();
    wereUnknown = start.counts().wereUnknown();
    ended = start.ended();
  }

  /** Reads whole records, which must be the next in the stream. */
  public void read(In records) {
    offset += records.remaining();
    while (records.remaining() > 0) {
      long head = records.unsigned();
      int kind = (int) head & ((1 << Encoder.KIND_BITS) - 1);
      ended = kind == Encoder.END;
      switch (kind) {
        case Encoder.INTENT -> intent(Codec.intent(open.next(), records));
        case Encoder.ORIGIN -> origin = records.unsigned();
        case Encoder.END, Encoder.IN_DOUBT -> {}
        default -> outcome(open.next() - 1 - (head >>> Encoder.KIND_BITS), kind, records);
      }
    }
  }

  public Cursor cursor() {
    return new Cursor(offset, origin, counts(), acknowledged.build(), open(), ended);
  }

  public Counts counts() {
    return new Counts(committed, aborted, open.next() - committed - aborted, wereUnknown);
  }

  public long offset() {
    return offset;
  }

  public boolean ended() {
    return ended;
  }

  /** Every intent with a lower sequence number has a definite outcome. */
  public long firstOpen() {
    return open.first();
  }

  /** The intents that have no definite outcome. */
  public List<Receipt> open() {
    return open.all();
  }

  private void intent(Receipt intent) {
    sink.intent(intent);
    open.add(intent);
  }

  private void outcome(long sequence, int kind, In records) {
    boolean commit = kind == Encoder.COMMITTED || kind == Encoder.SETTLED_COMMITTED;
    boolean settled = kind >= Encoder.SETTLED_COMMITTED;
    long position = commit ? origin + records.signed() : 0;
    committed += commit ? 1 : 0;
    aborted += commit ? 0 : 1;
    wereUnknown += settled ? 1 : 0;
    if (sequence < firstSequence) {
      // A cursor of segment format 1 does not list its open intents.
      return;
    }
    if (!open.has(sequence)) {
      throw notOpen(sequence);
    }
    if (kind == Encoder.COMMITTED) {
      acknowledge(sequence, position);
    }
    sink.outcome(sequence, commit ? Outcome.COMMITTED : Outcome.ABORTED, position, settled);
    open.close(sequence);
  }

  private void acknowledge(long sequence, long position) {
    if (acknowledged.wouldBeEarliest(position)) {
      acknowledged.earliest(
          Transfer.of(stream, open.get(sequence), Outcome.COMMITTED, position, false));
    }
    acknowledged.add(sequence, open.moved(sequence), position, open.next());
  }

  private IllegalStateException notOpen(long sequence) {
    return new IllegalStateException(Streams.name(stream) + "-" + sequence + " is not open");
  }
}
