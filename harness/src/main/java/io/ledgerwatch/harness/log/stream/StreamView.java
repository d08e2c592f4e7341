package io.ledgerwatch.harness.log.stream;

import io.ledgerwatch.audit.Counts;
import io.ledgerwatch.audit.IntentLogReader;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.harness.log.format.Closure;
import io.ledgerwatch.harness.log.format.Cursor;
import io.ledgerwatch.harness.log.format.LogEntry;
import io.ledgerwatch.harness.log.format.Stint;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one holder knows of a stream: its records, and its closure. An outcome that the writer
 * logged outranks a settlement.
 */
public final class StreamView {
  /**
   * What the closure makes of the records between two offsets. A log node asks this of every stream
   * many times a second, and a fault can leave it with hundreds of thousands of settlements.
   *
   * @param whole whether every open intent has a settlement
   * @param logged as {@link #loggedDespite} gives it
   */
  private record Settled(
      long base,
      long length,
      boolean whole,
      Counts counts,
      long firstUnknown,
      List<Transfer> logged) {}

  private final long hashKey;
  private Records records;
  private Closure closure;
  private long verified;
  private @Nullable Settled settled;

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
    settled = null;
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
    return ended() || (length() >= closure.length() && settled().whole);
  }

  /** The intents that the records leave open, each as the closure has it. */
  public List<Transfer> open() {
    return records.head().open().stream().map(closure::outcome).toList();
  }

  public Counts counts() {
    return closure.settlesAny() ? settled().counts : records.head().counts();
  }

  /** Every intent with a lower sequence number has a definite outcome here. */
  public long firstUnknown() {
    return closure.settlesAny() ? settled().firstUnknown : records.head().firstOpen();
  }

  /** Its outcomes from a sequence number on, as firm as this one holder has them. */
  public IntentLogReader.Outcomes outcomes(long from, int maxCount) {
    IntentLogReader.Outcomes read =
        records.index().read(stream(), from, maxCount, firstUnknown(), closed());
    if (closure.settlesAny() && read.states().length > 0) {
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
    return closure.settlesAny() && other.settlements().equals(closure.settlements())
        ? settled().logged
        : logged(other);
  }

  private List<Transfer> logged(Closure other) {
    return other.settlements().values().stream()
        .flatMap(one -> records.index().logged(one).stream())
        .toList();
  }

  private Settled settled() {
    long base = records.base().offset();
    if (settled == null || settled.base != base || settled.length != length()) {
      List<Receipt> open = records.head().open();
      Counts counts = closure.counts(records.head().counts(), open);
      settled =
          new Settled(
              base,
              length(),
              open.stream().allMatch(one -> closure.settlement(one.sequence()) != null),
              counts,
              open.stream()
                  .filter(one -> closure.outcome(one).outcome() == Outcome.UNKNOWN)
                  .mapToLong(Receipt::sequence)
                  .findFirst()
                  .orElse(counts.recorded()),
              logged(closure));
    }
    return settled;
  }
}
