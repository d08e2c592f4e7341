package io.ledgerwatch.audit.exhibit;

import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.judge.BranchRule;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A write that the store acknowledged and one member has, against the other members.
 *
 * @param after the position of the last heartbeat that it shares with them
 * @param own that write's position on the member; 0 if it is not known
 * @param transfer the log's record of it, if it is a transfer
 * @param bookkeeping the write, if it is to a row whose marker or fence was not kept. With neither,
 *     it is the member's {@link Side#rival}
 * @param sides every member that answered, this one too, or was seen to go on without it
 * @param stranded the acknowledged transfers that it has and most members lack
 * @param lacked how many it lacks that most members have
 * @param lacking the first of those
 * @param missed a heartbeat that the member lacks, and that had been acknowledged before one of its
 *     writes was sent
 * @param wentOn whether it took another write after it had been seen apart from the others
 * @param unlisted null unless its own history leaves that write out
 */
public record BranchExhibit(
    String copy,
    int members,
    long after,
    long own,
    @Nullable Transfer transfer,
    @Nullable Change bookkeeping,
    List<Side> sides,
    Finding.Lost stranded,
    long lacked,
    @Nullable Transfer lacking,
    @Nullable Heartbeat missed,
    boolean wentOn,
    @Nullable Unlisted unlisted)
    implements Exhibit {
  /** The same, of a write that the member's history leaves out. */
  public BranchExhibit with(Unlisted why) {
    return new BranchExhibit(
        copy,
        members,
        after,
        own,
        transfer,
        bookkeeping,
        sides,
        stranded,
        lacked,
        lacking,
        missed,
        wentOn,
        why);
  }

  @Override
  public Exhibit boundedBy(long position) {
    return unlisted == null
        ? this
        : with(
            new Unlisted(
                unlisted.setting(), unlisted.after(), Exhibit.bound(unlisted.through(), position)));
  }

  @Override
  public String subject() {
    return "branch of " + copy;
  }

  @Override
  public long fullness() {
    return (BranchRule.isOutvoted(this) ? 1L << 62 : 0)
        | stranded.transfers() << 36
        | lacked << 2
        | (own == 0 ? 0 : 2)
        | (stranded.exact() ? 1 : 0);
  }

  /**
   * A member has committed something with no entry in its history.
   *
   * @param setting the one that keeps commits out, if the member tells of any
   * @param after the position through which its history had agreed with another copy's
   * @param through a position that the other members have reached since
   */
  public record Unlisted(String setting, long after, long through) {}

  /**
   * One snapshot of a member, as far as it bears on a {@link BranchExhibit}.
   *
   * @param rival the heartbeat in its history whose ordinal is that of the branch's first own one
   * @param holds whether its slots have the branch's {@code transfer}
   * @param holdsLacking the same of {@code lacking}
   */
  public record Side(
      String copy,
      Heartbeat shows,
      @Nullable Heartbeat rival,
      boolean holds,
      boolean holdsLacking) {}
}
