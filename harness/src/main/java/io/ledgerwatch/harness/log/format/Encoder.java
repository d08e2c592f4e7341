package io.ledgerwatch.harness.log.format;

import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Out;
import java.util.HashSet;
import java.util.Set;

/**
 * Writes the records of one stream. Every field is a variable-length number.
 *
 * <pre>
 * intent:  | INTENT | from | to | amount |                 (its sequence number is the next)
 *      or: | INTENT | from | to | 0 | amount | fee account | fee | back |
 * outcome: | age &lt;&lt; 3, kind | position less the origin, if committed |
 * origin:  | ORIGIN | position |
 * end:     | END |
 * </pre>
 *
 * <p>An outcome's age is how many intents came after its own.
 */
public final class Encoder {
  static final int KIND_BITS = 3;
  static final int INTENT = 0;
  static final int ORIGIN = 1;
  static final int END = 2;
  static final int IN_DOUBT = 3;
  public static final int COMMITTED = 4;
  public static final int ABORTED = 5;
  static final int SETTLED_COMMITTED = 6;
  static final int SETTLED_ABORTED = 7;

  /** A position this far from the origin would take more than two bytes, so the origin moves. */
  private static final long FAR = 1 << 13;

  private final Set<Long> inDoubt = new HashSet<>();
  private Out records = new Out();
  private long nextSequence;
  private long origin;

  public Encoder() {
    this(Cursor.START);
  }

  /** Goes on from a cursor. */
  public Encoder(Cursor start) {
    nextSequence = start.nextSequence();
    origin = start.origin();
  }

  public long nextSequence() {
    return nextSequence;
  }

  public void intent(Receipt intent) {
    long sequence = intent.sequence();
    if (sequence != nextSequence) {
      throw new IllegalArgumentException("intent " + sequence + " in place of " + nextSequence);
    }
    nextSequence++;
    Codec.writeLegs(intent, records.unsigned(INTENT));
  }

  public void outcome(long sequence, Outcome outcome, long position) {
    long age = (nextSequence - 1 - sequence) << KIND_BITS;
    if (outcome == Outcome.UNKNOWN) {
      inDoubt.add(sequence);
      records.unsigned(age | IN_DOUBT);
      return;
    }
    boolean settled = !inDoubt.isEmpty() && inDoubt.remove(sequence);
    if (outcome == Outcome.COMMITTED) {
      if (Math.abs(position - origin) >= FAR) {
        origin = position;
        origin();
      }
      records.unsigned(age | (settled ? SETTLED_COMMITTED : COMMITTED)).signed(position - origin);
    } else {
      records.unsigned(age | (settled ? SETTLED_ABORTED : ABORTED));
    }
  }

  /** Writes the origin. Repeating it changes nothing, which makes it the sign of life. */
  public void origin() {
    records.unsigned(ORIGIN).unsigned(origin);
  }

  public void end() {
    records.unsigned(END);
  }

  public int pendingBytes() {
    return records.size();
  }

  /** Hands over what was written since the last time. */
  public In take() {
    In taken = records.toIn();
    records = new Out(records.size() + 32);
    return taken;
  }
}
