package io.ledgerwatch.harness.log.search;

import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.harness.log.format.Closure;
import io.ledgerwatch.harness.log.format.Cursor;
import io.ledgerwatch.harness.log.format.Decoder;
import io.ledgerwatch.harness.log.format.LogEntry;
import io.ledgerwatch.harness.log.stream.Records;

/**
 * Goes once through one stream, from its start. It reads the records that it wants and can get, and
 * passes over the others by the cursors at their ends.
 */
public abstract class Search {
  private final long stream;
  private Decoder decoder;

  Search(long stream) {
    this.stream = stream;
    decoder = startAt(Cursor.START);
  }

  /** Whether the records between two cursors would add to what the cursors tell. */
  abstract boolean wants(Cursor from, Cursor to);

  /** Takes a transfer whose outcome was read, or one that the records leave open. */
  abstract void found(Transfer transfer);

  /** Takes the ends of records that were not read, whether wanted or not. */
  void passed(Cursor from, Cursor to) {}

  public final long stream() {
    return stream;
  }

  public final long offset() {
    return decoder.offset();
  }

  /** How far it has come. */
  public final Cursor cursor() {
    return decoder.cursor();
  }

  final void passTo(Cursor to) {
    if (to.offset() > decoder.offset()) {
      passed(decoder.cursor(), to);
      decoder = startAt(to);
    }
  }

  public final void read(LogEntry.Piece piece) {
    Cursor base = piece.base();
    if (base != null) {
      passTo(base);
    }
    piece.after(decoder.offset()).ifPresent(decoder::read);
  }

  /** Goes on through what a holder has in memory. */
  public final void read(Records records) {
    read(records.piece(offset(), Integer.MAX_VALUE, true));
  }

  /** Ends with the intents that the records leave open. */
  public final void finish(Closure closure) {
    decoder.open().forEach(open -> found(closure.outcome(open)));
  }

  private Decoder startAt(Cursor cursor) {
    return new Decoder(stream, cursor, this::found);
  }
}
