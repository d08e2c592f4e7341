package io.ledgerwatch.harness.facts;

import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;

/** For each copy that takes statements, how far they have been answered. */
public record Statements(Map<String, Asked> copies) implements Part<Statements> {
  public static final Statements NONE = new Statements(Map.of());

  /**
   * One copy's standing.
   *
   * @param closed whether it has answered each statement after the load, of each subject
   * @param through a position before the latest transaction whose answers agreed
   */
  public record Asked(boolean closed, long through) {
    private static final Asked NEVER = new Asked(false, 0);

    Asked merge(Asked other) {
      return new Asked(closed || other.closed, Math.max(through, other.through));
    }
  }

  public static Facts of(String copy, Asked asked) {
    return Facts.of(new Statements(Map.of(copy, asked)));
  }

  @Override
  public Statements merge(Statements other) {
    Map<String, Asked> both = new TreeMap<>(copies);
    other.copies.forEach((copy, asked) -> both.merge(copy, asked, Asked::merge));
    return new Statements(both);
  }

  /** See {@link Duty#STATEMENTS}. */
  List<Reason> undone(String copy) {
    String text = "After the load, %s did not answer every statement.".formatted(copy);
    return copies.getOrDefault(copy, Asked.NEVER).closed
        ? List.of()
        : List.of(new Reason(ReasonCode.CLOSING_INCOMPLETE, text));
  }

  /** How far the check got on every copy that has answered. */
  OptionalLong checkedThrough() {
    return copies.values().stream().mapToLong(Asked::through).filter(at -> at > 0).min();
  }
}
