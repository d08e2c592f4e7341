package io.ledgerwatch.harness.auditor;

import java.util.Comparator;

/**
 * A node's claim to lead. One that reaches the store beats one that does not, then the later term
 * wins, then the better rank.
 */
record LeadClaim(boolean reachesStore, long term, int rank) {
  private static final Comparator<LeadClaim> STRENGTH =
      Comparator.comparing(LeadClaim::reachesStore)
          .thenComparingLong(LeadClaim::term)
          .thenComparing(LeadClaim::rank, Comparator.reverseOrder());

  boolean beats(LeadClaim other) {
    return STRENGTH.compare(this, other) > 0;
  }
}
