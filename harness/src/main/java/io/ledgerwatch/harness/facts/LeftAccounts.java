package io.ledgerwatch.harness.facts;

import io.ledgerwatch.audit.borrowed.EarlierAccounts;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;

/** The {@link EarlierAccounts} of each follower that the opening has read. */
public record LeftAccounts(Map<String, EarlierAccounts> followers) implements Part<LeftAccounts> {
  public static final LeftAccounts NONE = new LeftAccounts(Map.of());

  private static final Comparator<EarlierAccounts> MORE =
      Comparator.comparingLong(EarlierAccounts::count).thenComparing(EarlierAccounts::sum);

  @Override
  public LeftAccounts merge(LeftAccounts other) {
    Map<String, EarlierAccounts> both = new TreeMap<>(followers);
    other.followers.forEach((copy, its) -> both.merge(copy, its, BinaryOperator.maxBy(MORE)));
    return new LeftAccounts(both);
  }
}
