package io.ledgerwatch.mvstore;

import io.ledgerwatch.api.Values;

/** The count and the sum of the rows that hold a whole number. */
public record RowSum(long rows, long sum) {
  static final RowSum ZERO = new RowSum(0, 0);

  public static RowSum of(Values values) {
    byte[] bytes = values.array();
    long rows = 0;
    long sum = 0;
    for (int i = 0; i < values.size(); i++) {
      int at = values.offset(i);
      int end = at + values.length(i);
      long number = 0;
      for (; at < end && bytes[at] >= '0' && bytes[at] <= '9'; at++) {
        number = Math.addExact(Math.multiplyExact(number, 10), bytes[at] - '0');
      }
      if (at == end && values.length(i) > 0) {
        rows++;
        sum = Math.addExact(sum, number);
      }
    }
    return new RowSum(rows, sum);
  }

  public RowSum plus(RowSum other) {
    return new RowSum(rows + other.rows, Math.addExact(sum, other.sum));
  }
}
