package io.ledgerwatch.harness.reads;

import org.jspecify.annotations.Nullable;

/**
 * The last acknowledged write that a node has made to each account. Accounts share the places of a
 * table, which holds some seconds of the full load. A balance that is staler than that is left to
 * the audit's history.
 */
final class OwnWrites {
  private static final int MOST_PLACES = 1 << 17;

  /**
   * One leg of a transfer.
   *
   * @param position of the commit, or 0
   * @param earlierAt when the node's write before it was acknowledged, if it knows of one
   */
  record Write(StaleLegs.Leg leg, long position, long acknowledgedAt, @Nullable Long earlierAt) {}

  private final @Nullable Write[] places;

  OwnWrites(long accounts) {
    places = new Write[(int) Math.min(MOST_PLACES, accounts)];
  }

  void add(StaleLegs.Leg leg, long position, long now) {
    Write last = of(leg.account());
    places[place(leg.account())] =
        new Write(leg, position, now, last == null ? null : last.acknowledgedAt);
  }

  @Nullable Write of(long account) {
    Write last = places[place(account)];
    return last != null && last.leg.account() == account ? last : null;
  }

  private int place(long account) {
    return (int) (account % places.length);
  }
}
