package io.ledgerwatch.refstore.feed;

import io.ledgerwatch.api.Values;
import java.nio.charset.StandardCharsets;

/** The store keeps bytes. Only its bugs, and the record of them, read those as numbers. */
public final class Numbers {
  public static final long NONE = -1;

  private static final long LIMIT = 1L << 62;

  private Numbers() {}

  /** A value as a number from 0 to 2^62, or {@link #NONE}. */
  public static long read(Values values, int i) {
    return read(values.array(), values.offset(i), values.offset(i) + values.length(i));
  }

  /**
   * What a receipt's transfer moved; 0 if it does not say. That is its last number, and if that is
   * a fee, the amount two before it as well.
   */
  public static long amount(Values values, int i) {
    byte[] bytes = values.array();
    int start = values.offset(i);
    int end = start + values.length(i);
    int spaces = 0;
    long beforeFee = 0;
    for (int at = start; at < end; at++) {
      if (bytes[at] == ' ') {
        beforeFee = ++spaces == 4 ? read(bytes, start, at) : beforeFee;
        start = at + 1;
      }
    }
    return Math.max(0, read(bytes, start, end)) + (spaces == 5 ? Math.max(0, beforeFee) : 0);
  }

  public static byte[] text(Object value) {
    return value.toString().getBytes(StandardCharsets.US_ASCII);
  }

  private static long read(byte[] bytes, int start, int end) {
    long number = start == end ? NONE : 0;
    for (int at = start; at < end && number >= 0; at++) {
      int digit = bytes[at] - '0';
      number = digit < 0 || digit > 9 || number > LIMIT / 10 ? NONE : number * 10 + digit;
    }
    return number > LIMIT ? NONE : number;
  }
}
