package io.ledgerwatch.audit;

import io.ledgerwatch.api.Values;

/**
 * A keyed 64-bit hash, built up one number at a time. It is not cryptographic: it guards against a
 * store's mistakes, not against a store that forges collisions.
 */
public final class Hash {
  private static final int WORD_BYTES = Long.BYTES - 1;

  private Hash() {}

  /** The starting state for a run's seed. */
  public static long key(long seed) {
    return mix(0x6C65646765727761L, seed);
  }

  /** Folds a number into a state. With either argument fixed, it is one-to-one in the other. */
  public static long mix(long state, long value) {
    long x = state + (value + 1) * 0x9E3779B97F4A7C15L;
    x = (x ^ x >>> 30) * 0xBF58476D1CE4E5B9L;
    x = (x ^ x >>> 27) * 0x94D049BB133111EBL;
    return x ^ x >>> 31;
  }

  /** Folds one entry of a column into a state. */
  public static long mix(long state, Values values, int i) {
    if (values.isAbsent(i)) {
      return mix(state, -1);
    }
    byte[] bytes = values.array();
    long hash = state;
    int at = values.offset(i);
    int end = at + values.length(i);
    for (; end - at > WORD_BYTES; at += WORD_BYTES) {
      hash = mix(hash, word(bytes, at, WORD_BYTES));
    }
    return mix(hash, word(bytes, at, end - at));
  }

  /** The leading 1 makes a word tell its own length. */
  private static long word(byte[] bytes, int from, int length) {
    if (ShortText.fit(bytes, from, length)) {
      return (1L << (Byte.SIZE * length)) | ShortText.of(bytes, from, length);
    }
    long word = 1;
    for (int at = from; at < from + length; at++) {
      word = word << 8 | (bytes[at] & 0xFF);
    }
    return word;
  }
}
