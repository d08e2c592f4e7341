package io.ledgerwatch.audit;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Texts eight bytes at a time, with the first byte lowest. Their lengths vary, so a loop over their
 * bytes would end in a mispredicted branch for nearly every one.
 */
final class ShortText {
  static final long ONES = 0x0101010101010101L;

  /** The longest text in which {@link #spaces} looks. */
  static final int LINE_BYTES = 4 * Long.BYTES;

  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private ShortText() {}

  /** Whether a text has one to eight bytes, and can be loaded at once. */
  static boolean fit(byte[] bytes, int from, int length) {
    return (length - 1) >>> 3 == 0 && from <= bytes.length - Long.BYTES;
  }

  static long word(byte[] bytes, int from) {
    return (long) WORD.get(bytes, from);
  }

  static void put(long word, byte[] bytes, int from) {
    WORD.set(bytes, from, word);
  }

  /** Where the first space is, or the end if there is none. It is never before {@code from}. */
  static int space(byte[] bytes, int from, int end) {
    int at = from;
    for (; at < end && at <= bytes.length - Long.BYTES; at += Long.BYTES) {
      long spaces = spaces(word(bytes, at));
      if (spaces != 0 || end - at <= Long.BYTES) {
        return Math.min(end, at + Long.numberOfTrailingZeros(spaces));
      }
    }
    while (at < end && bytes[at] != ' ') {
      at++;
    }
    return at;
  }

  /** A bit for each byte that is a space; none if the text cannot be loaded at once. */
  static long spaces(byte[] bytes, int from, int length) {
    if (length > LINE_BYTES || from > bytes.length - LINE_BYTES) {
      return 0;
    }
    long all =
        spaces(word(bytes, from))
            | spaces(word(bytes, from + 8)) << 8
            | spaces(word(bytes, from + 16)) << 16
            | spaces(word(bytes, from + 24)) << 24;
    return all & ((1L << length) - 1);
  }

  /** Only a byte that is zero fails to carry into its top bit. The product gathers those bits. */
  private static long spaces(long word) {
    long others = word ^ (' ' * ONES);
    long tops = ~(((others & (0x7F * ONES)) + 0x7F * ONES) | others) & (ONES << 7);
    return (tops * 0x0002040810204081L) >>> 56;
  }
}
