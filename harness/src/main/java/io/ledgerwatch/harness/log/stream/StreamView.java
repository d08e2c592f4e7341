package io.ledgerwatch.harness.log.stream;

import io.ledgerwatch.audit.Counts;
import io.ledgerwatch.audit.IntentLogReader;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.harness.log.format.Closure;
import io.ledgerwatch.harness.log.format.Cursor;
import io.ledgerwatch.harness.log.format.LogEntry;
import io.ledgerwatch.harness.log.format.Stint;
import java.util.List;

/**
 * What one holder knows of a stream: its records, and its closure. An outcome that the writer
 * logged outranks a settlement.
 */
public final class StreamView {
  private final long hashKey;
  private Records records;
  private Closure closure;
  private long verified;

  public StreamView(long stream, long hashKey, long nowNanos) {
    this.hashKey = hashKey;
    records = new Records(stream, hashKey, Cursor.START, nowNanos);
    closure = Closure.none(stream);
  }

  public long stream() {
    return records.stream();
  }

  public Records records() {
    return records;
  }

  public long length() {
    return records.length();
  }

  public void add(LogEntry.Piece piece, long nowNanos) {
    Cursor base = piece.base();
    if (base != null && base.offset() > length()) {
      records = new Records(stream(), hashKey, base, nowNanos);
    }
    piece.after(length()).ifPresent(records::append);
  }

  public Closure closure() {
    return closure;
  }

  public void setClosure(Closure merged) {
    closure = merged;
  }

  /** Every transfer below this sequence number is verified. */
  public long verified() {
    return verified;
  }

  public void verifiedBelow(long sequence) {
    verified = Math.max(verified, sequence);
  }

  public Stint stint() {
    return closure.stint();
  }

  /** Whether the writer of the latest stint has ended it. */
  public boolean ended() {
    return records.head().ended() && length() > stint().since();
  }

  /** Whether nothing more is to be done for it. An intent whose slot could not tell stays open. */
  public boolean closed() {
    return ended()
        || (length() >= closure.length()
            && records.head().open().stream()
                .allMatch(open -> closure.settlement(open.sequence()) != null));
  }

  /** The intents that the records leave open, each as the closure has it. */
  public List<Transfer> open() {
    return records.head().open().stream().map(closure::outcome).toList();
  }

  public Counts counts() {
    Counts logged = records.head().counts();
    return closure.settlesAny() ? closure.counts(logged, records.head().open()) : logged;
  }

  /** Every intent with a lower sequence number has a definite outcome here. */
  public long firstUnknown() {
    if (!closure.settlesAny()) {
      return records.head().firstOpen();
    }
    return open().stream()
        .filter(transfer -> transfer.outcome() == Outcome.UNKNOWN)
        .mapToLong(Transfer::sequence)
        .findFirst()
        .orElse(counts().recorded());
  }

  /** Its outcomes from a sequence number on, as firm as this one holder has them. */
  public IntentLogReader.Outcomes outcomes(long from, int maxCount) {
    IntentLogReader.Outcomes read =
        records.index().read(stream(), from, maxCount, firstUnknown(), closed());
    if (closure.settlesAny()) {
      for (Transfer open : open()) {
        long at = open.sequence() - read.first();
        if (at >= 0 && at < read.states().length) {
          read.states()[(int) at] = OutcomeIndex.state(open);
          read.positions()[(int) at] = open.version();
        }
      }
    }
    return read;
  }

  /** The outcomes in the records here of the intents that a closure settled without them. */
  public List<Transfer> loggedDespite(Closure other) {
    return other.settlements().values().stream()
        .flatMap(settled -> records.index().logged(settled).stream())
        .toList();
  }
}
