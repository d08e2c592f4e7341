package io.ledgerwatch.harness.check;

import io.ledgerwatch.harness.facts.Part;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;

/**
 * Where the verified history begins that the store keeps for doubtful reads. A read is judged some
 * seconds after it was made, and the lead auditor may change in between.
 *
 * @param window the last heartbeat before that history
 * @param positions by copy, its own position from which its history has no gap
 */
public record KeptPast(long window, Map<String, Long> positions) implements Part<KeptPast> {
  public static final KeptPast NONE = new KeptPast(0, Map.of());

  private static final Comparator<KeptPast> ORDER =
      Comparator.comparingLong(KeptPast::window).thenComparing(KeptPast::toString);

  public KeptPast {
    positions = new TreeMap<>(positions);
  }

  @Override
  public KeptPast merge(KeptPast other) {
    return BinaryOperator.maxBy(ORDER).apply(this, other);
  }
}
