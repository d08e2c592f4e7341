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
   * What a receipt's transfer moved; 0 if it does not say. That is its fourth number, with any fee
   * and any further credits, which are every second number after it.
   */
  public static long amount(Values values, int i) {
    byte[] bytes = values.array();
    int end = values.offset(i) + values.length(i);
    long amount = 0;
    for (int start = values.offset(i), at = start, place = 0; at <= end; at++) {
      if (at == end || bytes[at] == ' ') {
        if (place >= 3 && place % 2 == 1 && start < at) {
          amount += Math.max(0, read(bytes, bytes[start] == '+' ? start + 1 : start, at));
        }
        place++;
        start = at + 1;
      }
    }
    return amount;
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
