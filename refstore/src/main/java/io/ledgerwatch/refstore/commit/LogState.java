package io.ledgerwatch.refstore.commit;

import io.ledgerwatch.refstore.Arming;
import io.ledgerwatch.refstore.feed.Chunk;
import io.ledgerwatch.refstore.feed.CommitEntry;
import io.ledgerwatch.refstore.feed.Turns;
import java.util.ArrayList;
import java.util.List;

/**
 * All that the commit nodes agree on besides the log itself. It is also their snapshot.
 *
 * @param weightBytes what all entries so far cost to keep
 * @param armed every order that the log has carried
 * @param grants in the first group those that are open, and in any other the latest that it filled
 */
record LogState(
    long version,
    long weightBytes,
    List<Armed> armed,
    Moved moved,
    Turns turns,
    List<Grant> grants) {
  static final LogState EMPTY = new LogState(0, 0, List.of(), Moved.NOTHING, Turns.NONE, List.of());

  /** Ratis keeps a record in memory for each entry, so that small ones are not free either. */
  private static final int ENTRY_WEIGHT_BYTES = 4096;

  /** More than a carrier can fill between two answers of the resolver. */
  private static final int FILLED_KEPT = 8;

  /**
   * An order.
   *
   * @param struck how many times the commit tier has struck for it
   * @param millis when it was armed, by the leader's clock
   */
  record Armed(Arming arming, long version, int struck, long millis, Moved since) {
    Armed after(Proposal proposal) {
      int count = struck;
      for (Proposal.Hit hit : proposal.hits()) {
        count = hit.arming().id() == arming.id() ? Math.max(count, hit.number()) : count;
      }
      return new Armed(arming, version, count, millis, since.then(movedAfter(version, proposal)));
    }
  }

  /**
   * Whether an entry of this Raft term applies. Its conflicts were checked against the entries that
   * its leader proposed before it, so it is void unless those, and no others, came first.
   */
  boolean accepts(Proposal proposal, long term) {
    return proposal.term() == term && proposal.follows() == version;
  }

  LogState after(Proposal proposal) {
    Chunk chunk = proposal.chunk();
    List<Armed> next = new ArrayList<>(armed);
    next.replaceAll(order -> order.after(proposal));
    CommitEntry order = chunk != null && chunk.isOrder() ? chunk.decode() : null;
    if (order instanceof CommitEntry.Arm arm) {
      next.add(new Armed(arm.arming(), proposal.last(), 0, proposal.millis(), Moved.NOTHING));
    }
    long weight = weightBytes + proposal.chunkBytes() + ENTRY_WEIGHT_BYTES;
    return new LogState(
        proposal.last(),
        weight,
        next,
        moved.then(movedAfter(0, proposal)),
        order == null ? turns : turns.after(order, proposal.last()),
        grantsAfter(proposal));
  }

  private List<Grant> grantsAfter(Proposal proposal) {
    List<Grant> next = new ArrayList<>(grants);
    proposal.settled().forEach(settled -> next.removeIf(open -> open.last() == settled.last()));
    next.addAll(proposal.grants());
    boolean fills = proposal.chunk() != null && !proposal.grants().isEmpty();
    if (fills && next.size() > FILLED_KEPT) {
      next.remove(0);
    }
    return next;
  }

  /** What another group has moved counts once it is settled, as a grant may be void. */
  private static Moved movedAfter(long version, Proposal proposal) {
    return proposal.settled().stream()
        .filter(grant -> grant.base() >= version)
        .map(Grant::moved)
        .reduce(proposal.moved(), Moved::then);
  }
}
