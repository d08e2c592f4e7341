package io.ledgerwatch.harness.log.node;

import io.ledgerwatch.audit.IntentLogReader;
import io.ledgerwatch.harness.log.format.Closure;
import io.ledgerwatch.harness.log.protocol.Listing;
import io.ledgerwatch.harness.log.stream.StreamView;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;

/**
 * One node's part in deciding what follows a stream's stint. Mostly the stream comes to rest, and
 * its worker goes on in it when it next needs one. Otherwise it is spent, and retires. Either takes
 * two nodes, and no node does both. A restart forgets all of this but that the stream is spent.
 */
final class Succession {
  /**
   * A stream has so long to come to rest while its worker writes another, as a node may be away.
   */
  private static final int PATIENCE_TICKS = 240;

  /** How long a stream stays once it is finished, for a third node or a new leader. */
  private static final int LINGER_TICKS = 40;

  /** The next writer is sent the records that are not verified. */
  private static final long MOST_UNVERIFIED_BYTES = 1 << 20;

  private static final long NONE = -1;

  /** The peers that were asked for their listing after the stream was spent here. */
  private final Set<String> askedSinceSpent = new HashSet<>();

  private long agreedLength = NONE;
  private boolean remembered;
  private boolean spentOnAPeer;
  private int restlessTicks;
  private int finishedTicks;

  /** The number of the stint that this node has offered, and the mark that it granted it to. */
  private long offered = NONE;

  private long grantedTo = NONE;

  void beginStint(boolean heardItsWriter) {
    askedSinceSpent.clear();
    agreedLength = NONE;
    remembered |= heardItsWriter;
    spentOnAPeer = false;
    restlessTicks = 0;
    finishedTicks = 0;
  }

  Listing.Rest status(Replica replica) {
    return new Listing.Rest(
        agreedLength == replica.view.length(),
        remembered || replica.confirmed,
        neverLonger(replica),
        replica.view.closure().spent());
  }

  private static boolean neverLonger(Replica replica) {
    return !replica.predatesDisk || replica.confirmed;
  }

  /**
   * Whether the stint can never be agreed on. A disk that this node has lost may alone have had its
   * last records, and may come back from a backup.
   */
  static boolean isHopeless(Collection<Listing.Status> peers, Replica replica) {
    return replica.sealed
        && !neverLonger(replica)
        && peers.stream()
            .allMatch(
                theirs ->
                    theirs.stint().number() == replica.view.stint().number()
                        && !theirs.rest().agreed());
  }

  void asking(String peer, Replica replica) {
    if (replica.view.closure().spent()) {
      askedSinceSpent.add(peer);
    }
  }

  /**
   * A peer's word that the stream is spent counts only if it was asked for late enough: should that
   * peer forget, it then learns it again from this node.
   */
  void hear(String peer, Listing.Status theirs, Replica replica) {
    spentOnAPeer |=
        theirs.rest().spent()
            && theirs.stint().number() == replica.view.stint().number()
            && askedSinceSpent.contains(peer);
  }

  /** Takes what each peer last listed of a stream that is closed here. */
  void compare(Collection<Listing.Status> peers, Replica replica) {
    int alike = neverLonger(replica) ? 1 : 0;
    for (Listing.Status theirs : peers) {
      if (theirs.closed()
          && theirs.stint().number() == replica.view.stint().number()
          && theirs.length() == replica.view.length()) {
        remembered |= theirs.rest().remembered();
        alike += theirs.rest().neverLonger() ? 1 : 0;
        if (alike == 3 || theirs.rest().agreed()) {
          agreedLength = theirs.length();
        }
      }
    }
  }

  /**
   * Whether a further stint can begin. No node may hold bytes beyond the end, no reply may be
   * missing, and no slot may be needed as evidence of a settlement.
   *
   * @param closure with all that the node can add
   */
  boolean rests(Replica replica, Closure closure) {
    StreamView view = replica.view;
    Listing.Rest rest = status(replica);
    boolean endedByItsWriter = view.ended() && !replica.sealed;
    return rest.remembered()
        && !rest.spent()
        && !view.stint().isLast()
        && !closure.awaitsReplies()
        && closure.disputes().isEmpty()
        && (replica.isFinished()
            ? endedByItsWriter || rest.agreed()
            : endedByItsWriter && canPassOnUnverified(view));
  }

  private static boolean canPassOnUnverified(StreamView view) {
    if (view.records().memoryBytes() > MOST_UNVERIFIED_BYTES) {
      return false;
    }
    for (byte state : view.outcomes(view.verified(), Integer.MAX_VALUE).states()) {
      if (IntentLogReader.Outcomes.isSettled(state)) {
        return false;
      }
    }
    return true;
  }

  void offer(int stint) {
    if (offered != stint) {
      offered = stint;
      grantedTo = NONE;
    }
  }

  /** A stint that was offered is granted to one writer, however often that one asks. */
  boolean grant(int stint, long mark) {
    if (offered != stint || (grantedTo != NONE && grantedTo != mark)) {
      return false;
    }
    grantedTo = mark;
    return true;
  }

  void withdrawOffer() {
    offered = NONE;
  }

  /** Counts a tick, and says whether the stream is now to be spent. */
  boolean tiresOf(boolean passedOver) {
    restlessTicks = passedOver ? Math.min(restlessTicks + 1, PATIENCE_TICKS) : 0;
    return restlessTicks == PATIENCE_TICKS;
  }

  /** Counts a tick, and says whether the stream is now to retire. */
  boolean retires(boolean finished) {
    finishedTicks = finished ? Math.min(finishedTicks + 1, LINGER_TICKS) : 0;
    return spentOnAPeer && finishedTicks == LINGER_TICKS;
  }
}
