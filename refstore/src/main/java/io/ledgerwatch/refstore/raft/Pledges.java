package io.ledgerwatch.refstore.raft;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * The pledge that a member has given, or the one that it holds; never both. While a member is down,
 * the remaining follower pledges to deal with its leader alone. From then on every majority
 * includes the holder, who therefore witnesses all that the other two promise, and can speak for
 * both peers of a member that starts.
 *
 * <p>The giver is bound before the holder hears of it, and until the holder has let it go. Nothing
 * is on disk: a holder that restarts holds nothing, and a giver that restarts is told of its pledge
 * by the holder, whom it must ask. Thread-safe.
 */
final class Pledges {
  /**
   * By peer. They keep a pledge from being taken after its giver has withdrawn it, or restarted.
   */
  private final Map<String, Long> tickets = new HashMap<>();

  private @Nullable String givenTo;
  private @Nullable String heldFrom;

  /**
   * What a member tells a peer about pledges.
   *
   * @param ticket what a pledge of that peer must quote
   * @param heldFrom whose pledge it holds, or null
   * @param shutsOut whether its own pledge keeps it from dealing with that peer
   */
  record Offer(long ticket, @Nullable String heldFrom, boolean shutsOut) {}

  /** Whether Raft's messages may pass between this member and a peer. */
  synchronized boolean allow(String peer) {
    return givenTo == null || givenTo.equals(peer);
  }

  synchronized @Nullable String givenTo() {
    return givenTo;
  }

  /** Binds this member, unless it holds a pledge or has given one to another. */
  synchronized boolean give(String holder) {
    if (heldFrom != null || !allow(holder)) {
      return false;
    }
    givenTo = holder;
    tickets.clear();
    return true;
  }

  /** To be called once the holder has let this member go, or if it was never told. */
  synchronized void freed() {
    givenTo = null;
    tickets.clear();
  }

  synchronized Offer offer(String peer) {
    long ticket = ThreadLocalRandom.current().nextLong();
    tickets.put(peer, ticket);
    return new Offer(ticket, heldFrom, !allow(peer));
  }

  /** The caller has checked that this member leads in the term that the giver was in once bound. */
  synchronized boolean take(String giver, long ticket) {
    if (!tickets.remove(giver, ticket) || givenTo != null || heldFrom != null) {
      return false;
    }
    heldFrom = giver;
    return true;
  }

  synchronized void letGo(String giver) {
    tickets.remove(giver);
    if (giver.equals(heldFrom)) {
      heldFrom = null;
    }
  }
}
