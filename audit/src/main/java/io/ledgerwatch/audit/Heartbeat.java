package io.ledgerwatch.audit;

import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Values;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.zip.CRC32;

/**
 * A commit that every copy shows, and that is never the same twice. All leaders write one row, each
 * time on condition of what it held, so the heartbeats of one history form a chain.
 *
 * @param ordinal one more than that of the heartbeat that it replaced
 * @param nonce random. Its top bits are the same throughout a run, and so tell runs apart. Its
 *     lowest bits are a checksum of the rest of the heartbeat
 * @param floor a position on the members that comes before it; 0 until the bank is open. After a
 *     restore, the surviving heartbeat thus tells how much survived
 */
public record Heartbeat(long ordinal, long nonce, long floor) {
  public static final long KEY = Keys.of(Keys.MARKERS, 0);

  /** Stands for a row that is absent, or holds no heartbeat. */
  public static final Heartbeat NONE = new Heartbeat(0, 0, 0);

  private static final int OWN_BITS = 40;
  private static final long CHECKSUM_MASK = 0xFFF;

  public static Heartbeat read(Values values, int i) {
    byte[] bytes = values.get(i);
    return parse(bytes == null ? "" : new String(bytes, StandardCharsets.ISO_8859_1));
  }

  public static Heartbeat parse(String text) {
    long[] fields = Arrays.stream(text.split(" ", -1)).mapToLong(Decimal::read).toArray();
    return fields.length == 3 && (fields[0] | fields[1] | fields[2]) >= 0
        ? new Heartbeat(fields[0], fields[1], fields[2])
        : NONE;
  }

  public Heartbeat next(long random, long position) {
    return new Heartbeat(ordinal + 1, random >>> 4, Math.max(floor, position)).inTheRunOf(this);
  }

  /** The same, as one of the run that wrote another. The first of a run keeps its own run. */
  public Heartbeat inTheRunOf(Heartbeat other) {
    long run = (other.equals(NONE) ? this : other).nonce >>> OWN_BITS;
    return new Heartbeat(ordinal, run << OWN_BITS | (nonce & ((1L << OWN_BITS) - 1)), floor)
        .withChecksum();
  }

  /** Whether a leader can have written it, on any branch of history. Release 0.5.0 wrote none. */
  public boolean hasChecksum() {
    return equals(withChecksum());
  }

  private Heartbeat withChecksum() {
    long rest = nonce & ~CHECKSUM_MASK;
    CRC32 checksum = new CRC32();
    checksum.update(new Heartbeat(ordinal, rest, floor).bytes());
    return new Heartbeat(ordinal, rest | (checksum.getValue() & CHECKSUM_MASK), floor);
  }

  public boolean isOfAnotherRunThan(Heartbeat other) {
    return !equals(NONE) && !other.equals(NONE) && (nonce ^ other.nonce) >>> OWN_BITS != 0;
  }

  /** Whether a history that ends in this heartbeat cannot hold another one. */
  public boolean lacks(Heartbeat other) {
    return ordinal <= other.ordinal && !equals(other);
  }

  public byte[] bytes() {
    return (ordinal + " " + nonce + " " + floor).getBytes(StandardCharsets.US_ASCII);
  }
}
