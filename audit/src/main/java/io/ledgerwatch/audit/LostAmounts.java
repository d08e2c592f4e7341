package io.ledgerwatch.audit;

import java.util.stream.Stream;

/** The money that lost transfers had moved. It stops at the largest number. */
public final class LostAmounts {
  private LostAmounts() {}

  public static long of(Stream<Transfer> lost) {
    return lost.mapToLong(Transfer::moved)
        .reduce(0, (sum, one) -> sum + Math.min(one, Long.MAX_VALUE - sum));
  }

  /** The figures as a finding may state them: an amount that has stopped is a lower bound. */
  public static Finding.Lost stated(Finding.Lost lost) {
    return new Finding.Lost(
        lost.transfers(), lost.amount(), lost.exact() && lost.amount() < Long.MAX_VALUE);
  }
}
