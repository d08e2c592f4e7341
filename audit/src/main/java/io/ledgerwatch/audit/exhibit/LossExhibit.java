package io.ledgerwatch.audit.exhibit;

import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.TransferId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Commits that the store acknowledged, against what it holds now.
 *
 * @param fork null unless a heartbeat is gone
 * @param first the log's record of the first acknowledged transfer that is gone, if it is known
 * @param position where that transfer was, or else {@link NoReply#first}, by its reply or by a
 *     copy's history; 0 if by neither
 * @param after a position that has survived
 * @param through the highest position that is known to be gone, or one read since
 * @param slots the first transfer's slot on each copy within reach
 * @param mayBeginEarlier whether nothing shows that {@code first} is where the loss begins. Null if
 *     an older release stored it, whose conclusions stand
 * @param mayEndLater whether transfers of which no disk has a record may be lost as well
 * @param unanswered what is known of transfers with no reply that went with it
 */
public record LossExhibit(
    @Nullable Fork fork,
    @Nullable Transfer first,
    long position,
    long after,
    long through,
    Finding.Lost lost,
    List<Slot> slots,
    @Nullable Boolean mayBeginEarlier,
    boolean mayEndLater,
    NoReply unanswered)
    implements Exhibit {
  /** One that begins at {@code position}, if it has one. */
  public LossExhibit(
      @Nullable Fork fork,
      @Nullable Transfer first,
      long position,
      long after,
      long through,
      Finding.Lost lost,
      List<Slot> slots) {
    this(fork, first, position, after, through, lost, slots, false, false, NoReply.NONE);
  }

  /** Whether the loss is known to begin at {@code position}. */
  public boolean knowsItsStart() {
    return position > 0 && !Boolean.TRUE.equals(mayBeginEarlier);
  }

  /** The same, with the heartbeats that show it. */
  public LossExhibit with(Fork seen) {
    return new LossExhibit(
        seen,
        first,
        position,
        after,
        through,
        lost,
        slots,
        mayBeginEarlier,
        mayEndLater,
        unanswered);
  }

  /** The same, with what more copies show. */
  public LossExhibit seenIn(List<Slot> more) {
    return new LossExhibit(
        fork,
        first,
        position,
        after,
        through,
        lost,
        more,
        mayBeginEarlier,
        mayEndLater,
        unanswered);
  }

  /** The same, with a later position that has survived. */
  public LossExhibit after(long survived) {
    return new LossExhibit(
        fork,
        first,
        position,
        survived,
        through,
        lost,
        slots,
        mayBeginEarlier,
        mayEndLater,
        unanswered);
  }

  /** The same, with its figures as lower bounds. */
  public LossExhibit inexact() {
    return new LossExhibit(
        fork,
        first,
        position,
        after,
        through,
        lost.inexact(),
        slots,
        mayBeginEarlier,
        mayEndLater,
        unanswered);
  }

  @Override
  public List<String> wentBackLessFar() {
    return slots.stream().filter(Slot::wentBack).map(Slot::copy).toList();
  }

  /** A fork rests on writes that the store accepted, and on no read. */
  @Override
  public List<Lack> restsOn() {
    Transfer lacked = first;
    return fork != null || lacked == null
        ? List.of()
        : slots.stream()
            .filter(Slot::current)
            .map(slot -> new Lack(slot.copy(), TransferId.of(lacked)))
            .toList();
  }

  @Override
  public String subject() {
    return "loss";
  }

  @Override
  public long fullness() {
    long copies =
        slots.size() + slots.stream().filter(one -> one.current() || one.wentBack()).count();
    long facts = (fork == null ? 0L : 1L) + (position == 0 ? 0 : knowsItsStart() ? 2 : 1);
    // A count from fewer members may include what those alone have skipped.
    long exact = lost.exact() ? 1L << 62 | Math.min(copies, 63) << 56 : 0;
    long order = (unanswered.seen() ? 2L : 0L) + (unanswered.mayComeFirst() ? 0 : 1);
    return exact | lost.transfers() << 16 | copies << 4 | facts << 2 | order;
  }

  /**
   * A transfer whose reply is still due when the store goes back is settled as aborted, whether it
   * had committed or not. Only a history that was read in time can tell.
   *
   * @param first one that a history listed ahead of every acknowledged transfer of a {@link
   *     LossExhibit}
   * @param seen whether a history listed any among the lost
   * @param mayComeFirst whether one that no history listed may have committed ahead of them all
   */
  public record NoReply(@Nullable Transfer first, boolean seen, boolean mayComeFirst) {
    public static final NoReply NONE = new NoReply(null, false, false);

    /** The loss begins with this transfer, which was listed at a position. */
    public static NoReply beginningWith(Transfer fenced, long position) {
      return new NoReply(
          Transfer.of(fenced.stream(), fenced.receipt(), Outcome.UNKNOWN, position, false),
          true,
          false);
    }
  }

  /** The store acknowledged one heartbeat, and later accepted another on top of an older one. */
  public record Fork(Heartbeat acknowledged, Heartbeat builtOn) {}
}
