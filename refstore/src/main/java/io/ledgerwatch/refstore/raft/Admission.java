package io.ledgerwatch.refstore.raft;

import java.util.List;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * Decides what a member may do after a start. Raft assumes that a member remembers its votes and
 * its acknowledgements, but none can know whether its disk is an old one. So after every start it
 * takes no part until <em>both</em> peers have said where they stand, or one that can speak for
 * both (see {@link Pledges}):
 *
 * <ul>
 *   <li>Any term in which it voted or led is known to a peer. It moves to their highest term, and
 *       votes only in later ones. That also shuts out a leader that it had helped to depose.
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
   * Whether two disks were lost together. An entry may then have been on those two alone, and going
   * on from the third would silently undo it. Entry 0 holds no commit, so a first start passes.
   */
  static boolean lostTwoDisks(List<Standing> all) {
    return all.stream().filter(Standing::emptied).count() >= 2
        && all.stream().anyMatch(standing -> standing.lastIndex() > 0);
  }

  /**
   * Takes the answers that stand for both peers. The caller has raised this member's term to
   * theirs. A later round replaces the floor, since the unsynced end of a peer's log may vanish in
   * a crash.
   */
  synchronized void heard(Standing own, List<Standing> peers) {
    if (!admitted) {
      admitted = true;
      spentTerm = own.term();
    }
    floor = peers.stream().map(Standing::last).max(TermIndex::compareTo).orElseThrow();
    progressed(own);
  }

  synchronized void progressed(Standing own) {
    caughtUp |= admitted && own.last().compareTo(floor) >= 0;
  }

  /** Whether this member may take entries and snapshots. */
  synchronized boolean admitted() {
    return admitted;
  }

  synchronized boolean caughtUp() {
    return caughtUp;
  }

  /** Whether Raft may consider this request at all. The candidate may be this member. */
  synchronized boolean mayVoteFor(RequestVoteRequestProto request) {
    return admitted
        && (request.getPreVote() || request.getCandidateTerm() > spentTerm)
        && (caughtUp || TermIndex.valueOf(request.getCandidateLastEntry()).compareTo(floor) >= 0);
  }
}
