package io.ledgerwatch.audit.exhibit;

import io.ledgerwatch.api.Mishaps;
import io.ledgerwatch.audit.Transfer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A copy as it is now, read with no heartbeat to place it.
 *
 * @param after the last verified position
 * @param through a position that the members have reached since
 * @param balances the first few accounts that do not follow from that copy's own slots
 * @param skipped if it has halted, the first committed transfers that it lacks though it has a
 *     later one, in order and with the members' positions
 * @param weighing null if single balances could be judged
 */
public record CopyStateMismatch(
    String copy,
    long after,
    long through,
    Mishaps mishaps,
    @Nullable Kept kept,
    List<Balance> balances,
    List<Transfer> skipped,
    @Nullable Weighing weighing)
    implements Exhibit {
  /**
   * The {@link io.ledgerwatch.audit.capture.Weights weight} of all of a copy's balances.
   *
   * @param expected what the verified snapshot and the transfers in the copy's slots make it
   */
  public record Weighing(long expected, long weight) {}

  public CopyStateMismatch(
      String copy,
      long after,
      long through,
      Mishaps mishaps,
      @Nullable Kept kept,
      List<Balance> balances) {
    this(copy, after, through, mishaps, kept, balances, List.of(), null);
  }

  @Override
  public Exhibit boundedBy(long position) {
    return new CopyStateMismatch(
        copy, after, Exhibit.bound(through, position), mishaps, kept, balances, skipped, weighing);
  }

  @Override
  public long aborted() {
    return kept == null ? 0 : kept.transfers();
  }

  @Override
  public String subject() {
    return "remains of " + copy;
  }

  @Override
  public long fullness() {
    long told = (mishaps.local() == null ? 0L : 2L) + (mishaps.halt().isEmpty() ? 0 : 1);
    long shown = kept == null ? 0 : 2 * kept.transfers() + (kept.own() > 0 ? 1 : 0);
    return told << 48 | shown << 8 | balances.size();
  }

  /**
   * The transfers that a copy holds, though the log has them as aborted.
   *
   * @param own the first one's position on that copy; 0 if no history gives it
   */
  public record Kept(Transfer first, long own, long transfers) {}

  /**
   * One account now, and in the last verified snapshot.
   *
   * @param was null if that snapshot is out of reach, or has no such row
   * @param moved what the transfers since then add to it, of those that the copy's slots hold
   */
  public record Balance(long key, @Nullable String was, long moved, @Nullable String is) {}
}
