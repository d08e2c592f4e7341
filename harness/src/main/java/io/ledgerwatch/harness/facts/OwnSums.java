package io.ledgerwatch.harness.facts;

import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.exhibit.SumExhibit;
import io.ledgerwatch.audit.judge.Setting;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.BinaryOperator;

/**
 * What the store's own totals have shown, by the name of the copy that made them.
 *
 * @param through a position before the last snapshot whose sum was judged
 * @param wrong the last sum that was not the bank's. It bars a pass until it is filed or excused
 * @param right the last sum that was the bank's
 */
public record OwnSums(Map<String, Long> through, Map<String, Wrong> wrong, Map<String, Right> right)
    implements Part<OwnSums> {
  public static final OwnSums NONE = new OwnSums(Map.of(), Map.of(), Map.of());

  /**
   * A right sum.
   *
   * @param closing whether it showed a last heartbeat
   * @param window the latest heartbeat when it came
   * @param tokens the copy's life and history when it was asked for
   * @param version the copy's, or 0 if its sums give none
   */
  public record Right(boolean closing, long window, String tokens, long version) {
    private static final Comparator<Right> LATER =
        Comparator.comparing(Right::closing)
            .thenComparingLong(Right::window)
            .thenComparing(Right::tokens)
            .thenComparingLong(Right::version);
  }

  /**
   * A wrong sum, which waits for the audit to show whether the stored rows were right.
   *
   * @param window one whose heartbeat was sent after the answer had come
   * @param tokens the copy's life and history when its sum was last right
   * @param wentOn whether the copy has reached that window with those tokens, so that no later
   *     reload is the cause
   */
  public record Wrong(SumExhibit sum, long window, String tokens, boolean wentOn, boolean excused) {
    private static final Comparator<Wrong> LATER =
        Comparator.comparingLong(Wrong::window)
            .thenComparing(one -> one.sum.toString())
            .thenComparing(Wrong::wentOn)
            .thenComparing(Wrong::excused);

    public Wrong excuse() {
      return new Wrong(sum, window, tokens, wentOn, true);
    }

    public Wrong confirm() {
      return new Wrong(sum, window, tokens, true, false);
    }
  }

  public static Facts judged(String name, long position) {
    return Facts.of(new OwnSums(Map.of(name, position), Map.of(), Map.of()));
  }

  public static Facts of(String name, Wrong sum) {
    return Facts.of(new OwnSums(Map.of(), Map.of(name, sum), Map.of()));
  }

  public static Facts of(String name, Right sum) {
    return Facts.of(new OwnSums(Map.of(), Map.of(), Map.of(name, sum)));
  }

  /** Whether a copy has given the right sum after the load. */
  private boolean isClosed(String name) {
    Right last = right.get(name);
    return last != null && last.closing;
  }

  /** See {@link Duty#OWN_TOTAL}. */
  List<Reason> undone(String name) {
    return isClosed(name)
        ? List.of()
        : List.of(
            new Reason(
                ReasonCode.CLOSING_INCOMPLETE,
                "The total that %s itself gives could not be checked after the load."
                    .formatted(name)));
  }

  public Optional<Wrong> open(String name) {
    return Optional.ofNullable(wrong.get(name)).filter(one -> !one.excused);
  }

  @Override
  public OwnSums merge(OwnSums other) {
    Map<String, Long> positions = new TreeMap<>(through);
    other.through.forEach((name, position) -> positions.merge(name, position, Math::max));
    Map<String, Wrong> sums = new TreeMap<>(wrong);
    other.wrong.forEach((name, sum) -> sums.merge(name, sum, BinaryOperator.maxBy(Wrong.LATER)));
    Map<String, Right> rights = new TreeMap<>(right);
    other.right.forEach((name, sum) -> rights.merge(name, sum, BinaryOperator.maxBy(Right.LATER)));
    return new OwnSums(positions, sums, rights);
  }

  @Override
  public boolean objects() {
    return !wrong.isEmpty();
  }

  @Override
  public List<Reason> doubts(Setting setting, Facts facts) {
    return wrong.entrySet().stream()
        .filter(one -> !one.getValue().excused && facts.filings().isEmpty())
        .limit(1)
        .map(
            one ->
                new Reason(
                    ReasonCode.UNEXPLAINED,
                    "Asked for its own total, %s gave %s, and the audit has not shown why."
                        .formatted(one.getKey(), one.getValue().sum.sum())))
        .toList();
  }

  /** How far the check got on every copy that it could be made on. */
  OptionalLong checkedThrough() {
    return through.values().stream()
        .mapToLong(position -> position)
        .filter(position -> position > 0)
        .min();
  }
}
