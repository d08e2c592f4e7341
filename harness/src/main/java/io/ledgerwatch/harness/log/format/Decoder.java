package io.ledgerwatch.harness.log.format;

import io.ledgerwatch.audit.Counts;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.wire.In;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads what {@link Encoder} wrote, from any cursor, and joins each outcome with its intent. */
public final class Decoder {

  /** Takes what is read. */
  public interface Sink {
    /** The intent with the next sequence number. */
    default void intent(Receipt intent) {}

    /** A transfer, as its definite outcome is read. */
    void outcome(Transfer transfer);
  }

  private final Sink sink;
  private final long stream;
  private final long firstSequence;
  private final Acknowledged.Builder acknowledged;

  /** The intents from {@link #firstOpen} on, in a ring; null where one has its outcome. */
  private @Nullable Receipt[] ring = new Receipt[16];

  private long firstOpen;
  private long nextSequence;
  private long offset;
  private long origin;
  private long committed;
  private long aborted;
  private long wereUnknown;
  private boolean ended;

  public Decoder(long stream, Cursor start, Sink sink) {
    this.stream = stream;
    this.sink = sink;
    acknowledged = new Acknowledged.Builder(start.acknowledged(), start.nextSequence());
    firstSequence = start.firstOpen();
    firstOpen = firstSequence;
    nextSequence = firstSequence;
    for (Receipt open : start.open()) {
      passTo(open.sequence());
      hold(open);
    }
    passTo(start.nextSequence());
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
      switch (kind) {
        case Encoder.INTENT -> intent(Codec.intent(nextSequence, records));
        case Encoder.ORIGIN -> origin = records.unsigned();
        case Encoder.END -> ended = true;
        case Encoder.IN_DOUBT -> {}
        default -> outcome(nextSequence - 1 - (head >>> Encoder.KIND_BITS), kind, records);
      }
    }
  }

  public Cursor cursor() {
    return new Cursor(offset, origin, counts(), acknowledged.build(), open(), ended);
  }

  public Counts counts() {
    return new Counts(committed, aborted, nextSequence - committed - aborted, wereUnknown);
  }

  public long offset() {
    return offset;
  }

  public boolean ended() {
    return ended;
  }

  /** Every intent with a lower sequence number has a definite outcome. */
  public long firstOpen() {
    return firstOpen;
  }

  /** The intents that have no definite outcome. */
  public List<Receipt> open() {
    List<Receipt> open = new ArrayList<>();
    for (long sequence = firstOpen; sequence < nextSequence; sequence++) {
      Receipt intent = ring[index(sequence)];
      if (intent != null) {
        open.add(intent);
      }
    }
    return open;
  }

  private void intent(Receipt intent) {
    sink.intent(intent);
    hold(intent);
  }

  private void passTo(long sequence) {
    while (nextSequence < sequence) {
      hold(null);
    }
  }

  private void hold(@Nullable Receipt intent) {
    if (nextSequence - firstOpen >= ring.length) {
      // With a copy in each half, every entry is also where the wider mask looks for it.
      @Nullable Receipt[] wider = Arrays.copyOf(ring, ring.length * 2);
      System.arraycopy(ring, 0, wider, ring.length, ring.length);
      ring = wider;
    }
    ring[index(nextSequence++)] = intent;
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
    int at = index(sequence);
    Receipt intent = ring[at];
    if (sequence < firstOpen || sequence >= nextSequence || intent == null) {
      throw new IllegalStateException(Streams.name(stream) + "-" + sequence + " is not open");
    }
    Outcome outcome = commit ? Outcome.COMMITTED : Outcome.ABORTED;
    Transfer transfer = Transfer.of(stream, intent, outcome, position, settled);
    if (kind == Encoder.COMMITTED) {
      acknowledged.add(transfer, nextSequence);
    }
    sink.outcome(transfer);
    ring[at] = null;
    while (firstOpen < nextSequence && ring[index(firstOpen)] == null) {
      firstOpen++;
    }
  }

  private int index(long sequence) {
    return (int) sequence & (ring.length - 1);
  }
}
