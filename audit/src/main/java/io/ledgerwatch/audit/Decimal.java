package io.ledgerwatch.audit;

import io.ledgerwatch.api.Values;
import java.nio.charset.StandardCharsets;

/** Numbers as the store holds them: plain decimal text, with no sign and no leading zero. */
public final class Decimal {
  /** What anything else reads as: an absent row, a negative number, other text. */
  public static final long MALFORMED = -1;

  /** The longest text that {@link #write} makes. */
  public static final int MAX_LENGTH = 19;

  private static final long ZEROS = '0' * ShortText.ONES;
  private static final long EIGHT_DIGITS = 100_000_000;

  /** By length, the least number that has no leading zero. */
  private static final int[] LEAST = {0, 0, 10, 100, 1000, 10_000, 100_000, 1_000_000, 10_000_000};

  private Decimal() {}

  public static long read(Values values, int i) {
    int offset = values.offset(i);
    return read(values.array(), offset, offset + values.length(i));
  }

  /** Reads every entry into the start of an array. */
  public static void readAll(Values values, long[] into) {
    byte[] bytes = values.array();
    int[] ends = values.ends();
    for (int i = 0, from = 0, size = values.size(); i < size; i++) {
      int to = ends[i] ^ (ends[i] >> 31);
      into[i] = read(bytes, from, to);
      from = to;
    }
  }

  public static long read(byte[] bytes, int from, int to) {
    int length = to - from;
    if (!ShortText.fit(bytes, from, length)) {
      return readLong(bytes, from, to);
    }
    long value = join((ShortText.word(bytes, from) ^ ZEROS) << (Long.SIZE - Byte.SIZE * length));
    return value < LEAST[length] ? MALFORMED : value;
  }

  /** Joins eight digits into pairs, fours and one number. Any other byte gets its top bit. */
  private static long join(long digits) {
    if (((digits | (digits + 0x76 * ShortText.ONES)) & (ShortText.ONES << 7)) != 0) {
      return MALFORMED;
    }
    long pairs = (digits * (10 << 8 | 1)) >>> 8 & 0x00FF00FF00FF00FFL;
    long fours = (pairs * (100 << 16 | 1)) >>> 16 & 0x0000FFFF0000FFFFL;
    return (fours * (10_000L << 32 | 1)) >>> 32;
  }

  private static long readLong(byte[] bytes, int from, int to) {
    if (to == from || to - from > MAX_LENGTH || (bytes[from] == '0' && to - from > 1)) {
      return MALFORMED;
    }
    long value = 0;
    for (int at = from; at < to; at++) {
      int digit = bytes[at] - '0';
      if (digit < 0 || digit > 9) {
        return MALFORMED;
      }
      value = value * 10 + digit;
    }
    // Nineteen digits can pass 2^63 but not 2^64, so a number that is too large turns negative.
    return Math.max(value, MALFORMED);
  }

  public static long read(String text) {
    byte[] bytes = text.getBytes(StandardCharsets.ISO_8859_1);
    return read(bytes, 0, bytes.length);
  }

  /**
   * Writes a number that is not negative, and returns the offset after it. It may overwrite seven
   * bytes beyond that.
   */
  public static int write(long value, byte[] to, int offset) {
    if (value >= EIGHT_DIGITS || offset > to.length - Long.BYTES) {
      return writeLong(value, to, offset);
    }
    long digits = split(value);
    int zeros = Long.numberOfTrailingZeros(digits | 1L << 56) >>> 3;
    ShortText.put((digits | ZEROS) >>> (Byte.SIZE * zeros), to, offset);
    return offset + Long.BYTES - zeros;
  }

  /** The reverse of {@link #join}. The products divide each four by 100, and each pair by 10. */
  private static long split(long value) {
    long fours = value / 10_000 | (value % 10_000) << 32;
    long hundreds = (fours * 10_486) >>> 20 & 0x0000007F0000007FL;
    long pairs = hundreds | (fours - 100 * hundreds) << 16;
    long tens = (pairs * 103) >>> 10 & 0x000F000F000F000FL;
    return tens | (pairs - 10 * tens) << 8;
  }

  private static int writeLong(long value, byte[] to, int offset) {
    int end = offset + 1;
    for (long rest = value / 10; rest != 0; rest /= 10) {
      end++;
    }
    long rest = value;
    for (int at = end - 1; at >= offset; at--) {
      to[at] = (byte) ('0' + rest % 10);
      rest /= 10;
    }
    return end;
  }

  public static byte[] bytes(long value) {
    return Long.toString(value).getBytes(StandardCharsets.US_ASCII);
  }
}
