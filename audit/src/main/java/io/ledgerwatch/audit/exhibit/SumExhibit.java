package io.ledgerwatch.audit.exhibit;

import io.ledgerwatch.audit.Decimal;
import io.ledgerwatch.audit.workload.Bank;
import org.jspecify.annotations.Nullable;

/**
 * The store's own total, from a snapshot in which the bank was open.
 *
 * @param copy null if the store chose one
 * @param version the copy's own, as the store gave it; 0 if it gave none
 * @param sum in plain decimal, with no zeros at the end of a fraction
 * @param after a position before the last snapshot whose sum was judged, or 0
 * @param through that snapshot's position, or a later one
 */
public record SumExhibit(
    @Nullable String copy,
    String query,
    long version,
    long accounts,
    String sum,
    long after,
    long through)
    implements Exhibit {
  public SumExhibit through(long position) {
    return new SumExhibit(copy, query, version, accounts, sum, after, position);
  }

  public boolean isOf(Bank bank) {
    return bank.conservesAsStored(accounts, Decimal.read(sum));
  }

  @Override
  public String subject() {
    return "sum of " + copy;
  }

  @Override
  public long fullness() {
    return -through;
  }
}
