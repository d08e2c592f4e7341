package io.ledgerwatch.harness.facts;

import java.util.Map;
import java.util.TreeMap;

/**
 * How far each of the plan's checks is known to have held on each member, so that a new leader can
 * still say when one began to fail.
 *
 * @param positions by member and check: one before the last snapshot in which it gave no row
 */
public record HeldChecks(Map<String, Long> positions) implements Part<HeldChecks> {
  public static final HeldChecks NONE = new HeldChecks(Map.of());

  public static HeldChecks of(String copy, String check, long position) {
    return new HeldChecks(Map.of(key(copy, check), position));
  }

  public long through(String copy, String check) {
    return positions.getOrDefault(key(copy, check), 0L);
  }

  @Override
  public HeldChecks merge(HeldChecks other) {
    Map<String, Long> both = new TreeMap<>(positions);
    other.positions.forEach((key, position) -> both.merge(key, position, Math::max));
    return new HeldChecks(both);
  }

  private static String key(String copy, String check) {
    return copy + " " + check;
  }
}
