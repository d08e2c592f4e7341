package io.ledgerwatch.refstore.commit;

import io.ledgerwatch.hosted.Strike;
import io.ledgerwatch.refstore.Arming;
import io.ledgerwatch.refstore.Bug;
import io.ledgerwatch.refstore.RefStoreLayout;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;

/**
 * The commit tier's orders that still have strikes left, as one leader counts them. Strikes go into
 * the log, so the next leader goes on from the same count.
 */
final class Switches {
  private final List<Order> orders = new ArrayList<>();
  private final List<Proposal.Hit> hits = new ArrayList<>();
  private final List<Proposal.Hit> told = new ArrayList<>();

  private final LongUnaryOperator reported;

  /** Takes the function from a version of the log to the position that a report should give. */
  Switches(LongUnaryOperator reported) {
    this.reported = reported;
  }

  /** One order and its count. */
  static final class Order {
    private final Arming arming;
    private int struck;

    private Order(Arming arming, int struck) {
      this.arming = arming;
      this.struck = struck;
    }

    Bug bug() {
      return arming.bug();
    }

    Duration length() {
      return arming.length();
    }
  }

  void arm(Arming arming, int struck) {
    if (struck < arming.count()) {
      orders.add(new Order(arming, struck));
    }
  }

  /** The live list, which {@link #strike} may shorten. */
  List<Order> orders() {
    return orders;
  }

  /**
   * Counts a strike. Two bugs are wrong only in what the client is told, so they enter the log only
   * after the reply has left; if this leader falls first, the next one strikes again.
   */
  void strike(Order order, long version) {
    boolean inReply =
        order.bug() == Bug.LOST_ACKED_COMMIT || order.bug() == Bug.ABORTED_BUT_APPLIED;
    (inReply ? told : hits)
        .add(new Proposal.Hit(order.arming, ++order.struck, reported.applyAsLong(version), null));
    if (order.struck == order.arming.count()) {
      orders.remove(order);
    }
  }

  /** Counts the one strike of an order to go back. */
  void lose(Arming arming, Moved lost) {
    hits.add(
        new Proposal.Hit(
            arming,
            1,
            reported.applyAsLong(lost.first()),
            new Strike.Lost(
                lost.transfers(),
                lost.amount(),
                arming.bug() == Bug.RESTORED_MEMBERS
                    ? List.of(RefStoreLayout.FOLLOWER)
                    : List.of())));
  }

  void replied(List<Proposal.Hit> confirmed) {
    hits.addAll(confirmed);
  }

  /** The strikes for the next entry to carry. */
  List<Proposal.Hit> takeHits() {
    return take(hits);
  }

  /** The strikes that count once the replies to the entry just made have left. */
  List<Proposal.Hit> takeTold() {
    return take(told);
  }

  private static List<Proposal.Hit> take(List<Proposal.Hit> from) {
    List<Proposal.Hit> taken = List.copyOf(from);
    from.clear();
    return taken;
  }
}
