package io.ledgerwatch.harness.facts;

import io.ledgerwatch.audit.TransferId;
import java.util.Comparator;
import java.util.List;
import java.util.function.BinaryOperator;

/**
 * A few acknowledged transfers that the store seemed to lack. They accuse nobody. They tell a new
 * leader which slots to read, long before its own ledger check has come to them.
 *
 * @param window a heartbeat by which they were due. Once that is verified, the store has them
 */
public record Overdue(long window, List<TransferId> transfers) implements Part<Overdue> {
  public static final Overdue NONE = new Overdue(0, List.of());

  public static final int MOST = 16;

  private static final Comparator<Overdue> LATER =
      Comparator.comparingLong(Overdue::window).thenComparing(Overdue::toString);

  /** Those that nothing has explained yet. */
  public static List<TransferId> open(Facts facts) {
    Overdue saved = facts.part(NONE);
    return saved.window > facts.verifiedWindow() && facts.filings().isEmpty()
        ? saved.transfers
        : List.of();
  }

  @Override
  public Overdue merge(Overdue other) {
    return BinaryOperator.maxBy(LATER).apply(this, other);
  }
}
