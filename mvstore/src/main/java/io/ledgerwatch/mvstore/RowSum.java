package io.ledgerwatch.mvstore;

import io.ledgerwatch.api.Values;

/** The count and the sum of the rows that hold a whole number. */
public record RowSum(long rows, long sum) {
  static final RowSum ZERO = new RowSum(0, 0);

  /** So many cannot overflow. */
  private static final int SAFE_DIGITS = 18;

  public static RowSum of(Values values) {
    byte[] bytes = values.array();
    int[] ends = values.ends();
    long rows = 0;
    long sum = 0;
    for (int i = 0, start = 0; i < values.size(); i++) {
      int end = ends[i];
      long number = end <= start ? -1 : number(bytes, start, end);
      if (number >= 0) {
        rows++;
        sum = Math.addExact(sum, number);
      }
      start = Math.max(start, end);
    }
    return new RowSum(rows, sum);
  }

  /** It is -1 if the text is not all digits. */
  private static long number(byte[] bytes, int start, int end) {
    long number = 0;
    for (int at = start; at < end; at++) {
      int digit = bytes[at] - '0';
      if (digit < 0 || digit > 9) {
        return -1;
      }
      number =
          at - start < SAFE_DIGITS
              ? number * 10 + digit
              : Math.addExact(Math.multiplyExact(number, 10), digit);
    }
    return number;
  }

  public RowSum plus(RowSum other) {
    return new RowSum(rows + other.rows, Math.addExact(sum, other.sum));
  }
}
