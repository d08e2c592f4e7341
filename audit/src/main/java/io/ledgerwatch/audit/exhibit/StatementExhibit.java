package io.ledgerwatch.audit.exhibit;

import io.ledgerwatch.api.BankStatement;
import java.util.List;

/**
 * What one copy answered to one statement, in one transaction.
 *
 * @param through a position that came after that transaction
 */
public record StatementExhibit(
    String statement, String copy, List<BankStatement.Answer> answers, long through)
    implements Exhibit {
  @Override
  public Exhibit boundedBy(long position) {
    return new StatementExhibit(statement, copy, answers, Exhibit.bound(through, position));
  }

  @Override
  public String subject() {
    return "statement on " + copy + ": " + statement;
  }

  @Override
  public long fullness() {
    return -through;
  }
}
