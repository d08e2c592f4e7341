package io.ledgerwatch.harness.loss;

import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.exhibit.BranchExhibit;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.LossExhibit;
import io.ledgerwatch.audit.judge.Anomaly;
import io.ledgerwatch.audit.judge.Filing;
import io.ledgerwatch.harness.check.Audit;
import io.ledgerwatch.harness.check.Window;
import io.ledgerwatch.harness.facts.FactKeeper;
import java.util.List;
import java.util.stream.Stream;

/**
 * The history that a store kept when it went back, in which an earlier bad commit may lie. Windows
 * up to the last heartbeat that survived are as good as any. The commits after it are in a window
 * that was lost, whose positions may have been used again, or else in the first of a resumed audit.
 *
 * @param last the heartbeat that the store went back to
 * @param resumed whether the audit's later windows end at heartbeats that were sent since
 */
public record KeptHistory(Audit audit, FactKeeper keeper, Heartbeat last, boolean resumed) {
  /**
   * An auditor may have kept a snapshot of the lost history under a position that is used again.
   */
  public boolean maySearch(Window window, boolean snapshot) {
    return !last.lacks(window.heartbeat()) || (resumed && !snapshot);
  }

  /** The first window after which a copy's checks say nothing of what survived. */
  public Stream<Window> unusable(String copy) {
    return audit.windows().unverified().stream()
        .filter(window -> last.lacks(window.heartbeat()))
        .filter(
            window ->
                window.failure() != null
                    || !window.failedSnapshots().isEmpty()
                    || (window.readOn().contains(copy) && window.history(copy).isGap()))
        .limit(1);
  }

  /** The position that counts as examined, once all has been through a window. */
  public long position(Window through) {
    long own = audit.windows().position(through);
    long lostAt = lostAt();
    return lostAt > 0 && last.lacks(through.heartbeat()) ? lostAt : Math.min(own, lostAt - 1);
  }

  /** A loss begins after the heartbeat that survived. Its floor may be far below its position. */
  public void narrowTheLoss() {
    long survived =
        audit.windows().unverified().stream()
            .filter(window -> !last.lacks(window.heartbeat()))
            .mapToLong(audit.windows()::position)
            .max()
            .orElse(0);
    for (Filing filing : keeper.facts().filings()) {
      if (filing.exhibit() instanceof LossExhibit loss && loss.after() < survived) {
        keeper.file(
            List.of(loss.after(survived)), filing.check(), filing.reportedAt(), filing.steps());
      }
    }
  }

  /** Whether only a resumed audit can examine the rest. The copies must be on one history again. */
  public boolean needsResuming() {
    return !resumed
        && !isExamined()
        && !last.lacks(audit.windows().verified().heartbeat())
        && keeper.facts().filings().stream()
            .noneMatch(filing -> filing.exhibit() instanceof BranchExhibit)
        && losses().allMatch(loss -> copies().stream().allMatch(loss::mayBeOn));
  }

  public boolean isExamined() {
    return lostAt() > 0 && keeper.facts().coverage().reach(copies()) >= lostAt();
  }

  /**
   * Whether the copies that follow the heartbeats have been checked up to the one that survived.
   */
  public boolean isRead() {
    long window =
        audit.windows().unverified().stream()
            .mapToLong(Window::ordinal)
            .filter(ordinal -> ordinal <= last.ordinal())
            .max()
            .orElse(0);
    return audit.standing().hasJoined(window)
        && keeper.facts().loss().stream()
            .flatMap(loss -> loss.slots().stream())
            .filter(Exhibit.Slot::current)
            .allMatch(slot -> audit.standing().hasChecked(slot.copy(), window));
  }

  /** The first version that is known to be gone; 0 until the slots have been read. */
  private long lostAt() {
    return losses()
        .filter(loss -> !loss.examined().isEmpty())
        .mapToLong(Anomaly::badAt)
        .filter(position -> position != Finding.UNBOUNDED)
        .findFirst()
        .orElse(0);
  }

  private Stream<Anomaly> losses() {
    return keeper.facts().loss().stream().flatMap(loss -> keeper.judge().anomalies(loss).stream());
  }

  private List<String> copies() {
    return keeper.judge().setting().copies();
  }
}
