package io.ledgerwatch.audit;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Short texts as one number, with the first byte highest. Their lengths vary, so a loop over their
 * bytes would end in a mispredicted branch for nearly every one.
 */
final class ShortText {
  static final long ONES = 0x0101010101010101L;

  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private ShortText() {}

  /** Whether a text has one to seven bytes, and can be loaded at once. */
  static boolean fit(byte[] bytes, int from, int length) {
    return length > 0 && length < Long.BYTES && from <= bytes.length - Long.BYTES;
  }

  /** Where the first space is, or the end if there is none. It is never before {@code from}. */
  static int space(byte[] bytes, int from, int end) {
    int at = from;
    for (; at < end && at <= bytes.length - Long.BYTES; at += Long.BYTES) {
      long others = Long.reverseBytes((long) WORD.get(bytes, at)) ^ (' ' * ONES);
      long spaces = (others - ONES) & ~others & (ONES << 7);
      if (spaces != 0 || end - at <= Long.BYTES) {
        return Math.min(end, at + Long.numberOfTrailingZeros(spaces) / Byte.SIZE);
      }
    }
    while (at < end && bytes[at] != ' ') {
      at++;
    }
    return at;
  }

  static long of(byte[] bytes, int from, int length) {
    return (long) WORD.get(bytes, from) >>> (Long.SIZE - Byte.SIZE * length);
  }
}
