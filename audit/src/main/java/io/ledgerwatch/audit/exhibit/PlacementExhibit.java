package io.ledgerwatch.audit.exhibit;

import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.TransferId;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Where the copies show one transfer, between two heartbeats that each of them shows, or else
 * later.
 *
 * @param logged null if the log has no record within reach
 * @param aborted how many aborted transfers of that window are on just the same copies; 0 if they
 *     were not counted
 */
public record PlacementExhibit(
    TransferId id, @Nullable Transfer logged, List<Shown> copies, long aborted) implements Exhibit {
  public PlacementExhibit(TransferId id, @Nullable Transfer logged, List<Shown> copies) {
    this(id, logged, copies, 0);
  }

  /** The copies whose history has the transfer. */
  public Set<String> shownBy() {
    return copies.stream()
        .filter(shown -> !shown.receipts().isEmpty())
        .map(Shown::copy)
        .collect(Collectors.toSet());
  }

  @Override
  public String subject() {
    return "transfer " + id;
  }

  @Override
  public long fullness() {
    long showing = copies.stream().filter(shown -> !shown.receipts().isEmpty()).count();
    long known =
        256L * copies.size()
            + 2 * showing
            + (logged != null && logged.outcome() != Outcome.UNKNOWN ? 1 : 0);
    return (known << 32) + aborted;
  }

  /**
   * One copy's part of a {@link PlacementExhibit}.
   *
   * @param numbered whether it promises the members' positions
   * @param heartbeatAt its own position for the later heartbeat; 0 if it went on without it
   * @param rows the transfer's accounts on this copy at that commit, where they are known. If it
   *     lacks the commit, they are what it held instead, and its slot
   */
  public record Shown(
      String copy, boolean numbered, long heartbeatAt, List<Write> receipts, List<Change> rows) {
    /** The same, with what the copy shows only after the heartbeat. */
    public Shown with(Shown later) {
      return new Shown(copy, numbered, heartbeatAt, later.receipts, later.rows);
    }
  }

  /**
   * A write of a receipt, with the {@code position} and {@code commit} of its {@link StepExhibit}.
   *
   * @param after null if those are its own. Otherwise they only stand for the end of its window,
   *     and this is the position at which that begins
   * @param own in that case, the copy's own position for it, if the copy gave one
   */
  public record Write(
      long position, long commit, Change slot, @Nullable Long after, @Nullable Long own) {
    public Write(long position, long commit, Change slot, @Nullable Long after) {
      this(position, commit, slot, after, null);
    }

    public Write(long position, long commit, Change slot) {
      this(position, commit, slot, null);
    }
  }
}
