package io.ledgerwatch.audit;

import io.ledgerwatch.api.Values;

/**
 * A keyed 64-bit hash, built up one number at a time. It is not cryptographic: it guards against a
 * store's mistakes, not against a store that forges collisions.
 */
public final class Hash {
  private static final long GOLDEN_SECTION = 0x9E3779B97F4A7C15L;
  private static final int BLOCK_BYTES = 2 * Long.BYTES;

  private Hash() {}

  /** The starting state for a run's seed. */
  public static long key(long seed) {
    return mix(0x6C65646765727761L, seed);
  }

  /** Folds a number into a state. With either argument fixed, it is one-to-one in the other. */
  public static long mix(long state, long value) {
    long x = state + (value + 1) * GOLDEN_SECTION;
    x = (x ^ x >>> 30) * 0xBF58476D1CE4E5B9L;
    x = (x ^ x >>> 27) * 0x94D049BB133111EBL;
    return x ^ x >>> 31;
  }

  /** Folds one entry of a column into a state. */
  public static long mix(long state, Values values, int i) {
    int from = values.offset(i);
    int length = values.length(i);
    if (length >= Long.BYTES) {
      return mixLong(state, values.array(), from, length);
    }
    return mix(state, values.isAbsent(i) ? -1 : word(values.array(), from, length));
  }

  /** Sixteen bytes take one multiplication. The last block may overlap the one before it. */
  private static long mixLong(long state, byte[] bytes, int from, int length) {
    long secret = mix(state, length);
    long hash = fold(secret, GOLDEN_SECTION);
    int last = from + Math.max(0, length - BLOCK_BYTES);
    for (int at = from; at < last; at += BLOCK_BYTES) {
      hash =
          fold(ShortText.word(bytes, at) ^ secret, ShortText.word(bytes, at + Long.BYTES) ^ hash);
    }
    long end = ShortText.word(bytes, from + length - Long.BYTES);
    return mix(secret, fold(ShortText.word(bytes, last) ^ secret, end ^ hash));
  }

  /** Both halves of a product, so that each bit of a factor reaches every bit of the result. */
  private static long fold(long one, long other) {
    return (one * other) ^ Math.multiplyHigh(one, other);
  }

  /** Under eight bytes, with the first highest. The leading 1 makes a word tell its own length. */
  private static long word(byte[] bytes, int from, int length) {
    if (ShortText.fit(bytes, from, length)) {
      int bits = Byte.SIZE * length;
      return 1L << bits | Long.reverseBytes(ShortText.word(bytes, from)) >>> -bits;
    }
    long word = 1;
    for (int at = from; at < from + length; at++) {
      word = word << 8 | (bytes[at] & 0xFF);
    }
    return word;
  }
}
