package io.ledgerwatch.refstore.raft;

import java.util.List;
import java.util.stream.Stream;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * Decides what a member may do after a start. Raft assumes that a member remembers its votes and
 * its acknowledgements, but none can know whether its disk is an old one. So after every start it
 * takes no part until <em>both</em> peers have said where they stand:
 *
 * <ul>
 *   <li>Any term in which it voted or led is known to a peer. It votes only in terms after the
 *       highest, and follows no leader of an earlier one, whom it may have helped to depose.
 *   <li>Any entry that it acknowledged and that can count as committed is in a peer's log. Until
 *       its own log is as recent as both of theirs, it lends its vote only to a log that is, and
 *       does not stand itself.
 * </ul>
 *
 * <p>When all three restart, the most recent log meets that test, and wins. Thread-safe.
 */
final class Admission {
  private boolean admitted;
  private boolean caughtUp;
  private long spentTerm;
  private TermIndex floor = Standing.NOTHING;

  /**
   * Where a member stands.
   *
   * @param emptied whether it started with no log, and has not caught up since
   */
  record Standing(long term, long lastTerm, long lastIndex, boolean emptied) {
    /** How Ratis writes the end of an empty log in a request for a vote. */
    static final TermIndex NOTHING = TermIndex.valueOf(0, 0);

    TermIndex last() {
      return TermIndex.valueOf(lastTerm, lastIndex);
    }
  }

  /**
   * Takes the answers of both peers. A later round replaces the floor, since the unsynced end of a
   * peer's log may vanish in a crash.
   *
   * @return false, with nothing changed, if two disks were lost together. An entry may then have
   *     been on those two alone, and going on from the third would silently undo it. Entry 0 holds
   *     no commit, so a first start passes.
   */
  synchronized boolean heard(Standing own, List<Standing> peers) {
    List<Standing> all = Stream.concat(Stream.of(own), peers.stream()).toList();
    if (all.stream().filter(Standing::emptied).count() >= 2
        && all.stream().anyMatch(standing -> standing.lastIndex() > 0)) {
      return false;
    }
    if (!admitted) {
      admitted = true;
      spentTerm = all.stream().mapToLong(Standing::term).max().orElseThrow();
    }
    floor = peers.stream().map(Standing::last).max(TermIndex::compareTo).orElseThrow();
    progressed(own);
    return true;
  }

  synchronized void progressed(Standing own) {
    caughtUp |= admitted && own.last().compareTo(floor) >= 0;
  }

  synchronized boolean caughtUp() {
    return caughtUp;
  }

  /** What to tell a leader that it may not follow, so that the leader steps down. */
  synchronized long spentTerm() {
    return spentTerm;
  }

  /** Whether this member may take entries and snapshots from the leader of a term. */
  synchronized boolean mayFollow(long leaderTerm) {
    return admitted && leaderTerm >= spentTerm;
  }

  /** Whether Raft may consider a request for a vote at all. The candidate may be this member. */
  synchronized boolean mayVoteFor(boolean preVote, long term, TermIndex candidateLast) {
    return admitted
        && (preVote || term > spentTerm)
        && (caughtUp || candidateLast.compareTo(floor) >= 0);
  }
}
