package io.ledgerwatch.harness.member;

import java.util.Comparator;

/**
 * A node's claim to lead. One that reaches the store beats one that does not, then the later term
 * wins, then the better rank.
 */
record Claim(boolean reachesStore, long term, int rank) {
  private static final Comparator<Claim> STRENGTH =
      Comparator.comparing(Claim::reachesStore)
          .thenComparingLong(Claim::term)
          .thenComparing(Claim::rank, Comparator.reverseOrder());

  boolean beats(Claim other) {
    return STRENGTH.compare(this, other) > 0;
  }
}
