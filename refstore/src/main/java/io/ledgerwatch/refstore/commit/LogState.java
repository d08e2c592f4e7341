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
 */
record LogState(long version, long weightBytes, List<Armed> armed, Moved moved, Turns turns) {
  static final LogState EMPTY = new LogState(0, 0, List.of(), Moved.NOTHING, Turns.NONE);

  /** Ratis keeps a record in memory for each entry, so that small ones are not free either. */
  private static final int ENTRY_WEIGHT_BYTES = 4096;

  /**
   * An order.
   *
   * @param struck how many times the commit tier has struck for it
   * @param millis when it was armed, by the leader's clock
   */
  record Armed(Arming arming, int struck, long millis, Moved since) {
    Armed after(Proposal proposal) {
      int count = struck;
      for (Proposal.Hit hit : proposal.hits()) {
        count = hit.arming().id() == arming.id() ? Math.max(count, hit.number()) : count;
      }
      return new Armed(arming, count, millis, since.then(proposal.moved()));
    }
  }

  /**
   * Whether an entry of this Raft term applies. Its conflicts were checked against the entries that
   * its leader proposed before it, so it is void unless those, and no others, came first.
   */
  boolean accepts(Proposal proposal, long term) {
    return proposal.term() == term && proposal.chunk().base() == version;
  }

  LogState after(Proposal proposal) {
    Chunk chunk = proposal.chunk();
    List<Armed> next = new ArrayList<>(armed);
    next.replaceAll(order -> order.after(proposal));
    CommitEntry order = chunk.isOrder() ? chunk.decode() : null;
    if (order instanceof CommitEntry.Arm arm) {
      next.add(new Armed(arm.arming(), 0, proposal.millis(), Moved.NOTHING));
    }
    long weight = weightBytes + chunk.bytes().length + ENTRY_WEIGHT_BYTES;
    return new LogState(
        chunk.last(),
        weight,
        next,
        moved.then(proposal.moved()),
        order == null ? turns : turns.after(order, chunk.last()));
  }
}
