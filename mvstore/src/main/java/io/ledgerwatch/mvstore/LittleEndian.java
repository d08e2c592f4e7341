package io.ledgerwatch.mvstore;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Eight bytes of an array at a time, little-endian. */
final class LittleEndian {
  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private LittleEndian() {}

  static long get(byte[] bytes, int offset) {
    return (long) WORD.get(bytes, offset);
  }

  static void set(byte[] bytes, int offset, long word) {
    WORD.set(bytes, offset, word);
  }

  /** Up to seven bytes as the low end of a word. */
  static long pack(byte[] bytes, int offset, int length) {
    if (offset <= bytes.length - Long.BYTES) {
      return get(bytes, offset) & ((1L << (length * Byte.SIZE)) - 1);
    }
    long word = 0;
    for (int i = length - 1; i >= 0; i--) {
      word = word << Byte.SIZE | (bytes[offset + i] & 0xFF);
    }
    return word;
  }
}
