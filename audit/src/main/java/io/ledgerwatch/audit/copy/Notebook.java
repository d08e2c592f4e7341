package io.ledgerwatch.audit.copy;

import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.borrowed.OwnPlace;
import java.util.Comparator;
import java.util.Optional;

/** What the reading of a copy tells the run and needs from it, or hands on to the next auditor. */
public interface Notebook {
  /**
   * How far the check of one follower has got.
   *
   * @param through a position of the store
   * @param bounds each account's lowest and highest balance through there, packed
   * @param own through which each write of the follower's own was a value of the store's
   */
  record Mark(long through, String bounds, OwnPlace own) {
    /** The order in which one mark replaces another. */
    public static final Comparator<Mark> LATER =
        Comparator.comparingLong(Mark::through)
            .thenComparingLong(mark -> mark.own().written())
            .thenComparing(Mark::toString);
  }

  /** The latest mark that any auditor has made. All methods are called from any thread. */
  Optional<Mark> mark(String follower);

  /** Whether a slot may be an earlier run's. Any may, until the opening has read the followers. */
  boolean mayBeLeftOver(long slot);

  /** Whether the audit had accounted for a transfer by a position of a copy, or before it. */
  boolean isVerified(TransferId transfer, String copy, long position);

  /** A copy's own position through which every check has passed; 0 before the first. */
  long verifiedPosition(String copy);

  void note(String follower, Mark mark);

  /** The follower has a receipt that is made up, unless a run with another seed wrote it. */
  void stranger(String follower, long slot, String receipt);

  /** The follower has shown a balance that no history which is still kept can vouch for. */
  void untraced(String follower, long account, long balance);

  /** The follower no longer has writes that were still to be checked. */
  void writesLost(String follower, boolean wasReplaced);
}
