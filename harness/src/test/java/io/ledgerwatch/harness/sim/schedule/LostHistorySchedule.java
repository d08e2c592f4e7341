package io.ledgerwatch.harness.sim.schedule;

import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.harness.sim.engine.Broken.Invariant;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.harness.sim.store.Cluster;
import io.ledgerwatch.harness.sim.store.SimCopy;
import java.util.List;

/**
 * A sound copy drops history that nobody has read, and nothing says that it was replaced. No outage
 * and no reseed before that may excuse it.
 */
public final class LostHistorySchedule extends RunSchedule {
  private enum Before {
    NOTHING,
    AN_OUTAGE,
    A_RESEED,
    /** The copy answers nobody between the reseed and the loss. */
    AN_UNSEEN_RESEED,
    /** The loss is a reseed, behind an adapter that gives no tokens. */
    NO_TOKENS
  }

  private static final long MOST_HELD_MILLIS = 600;

  private final Before before = oneOf(List.of(Before.values()));
  private final String name = oneOf(Cluster.COPIES);
  private boolean lost;
  private long lostThrough;

  public LostHistorySchedule(long seed) {
    super(seed, false);
    if (before == Before.A_RESEED && world.chance(0.5)) {
      // If the store does not record where a history began, only a leader that read it knows.
      cluster.telling = state -> state.begunAt(CopyState.NOT_RECORDED);
      troubled = false;
    }
  }

  @Override
  public void plan() {
    SimCopy copy = cluster.copy(name);
    long away = world.nanosBetween(600, 1500);
    underLoad(
        1,
        1000,
        () -> {
          switch (before) {
            case AN_OUTAGE -> copy.goDown(away);
            case A_RESEED, AN_UNSEEN_RESEED -> copy.reseed(away);
            default -> {}
          }
          long later = away + world.nanosBetween(1000, 1500);
          if (before == Before.AN_UNSEEN_RESEED) {
            copy.goDown(later + MOST_HELD_MILLIS * World.MILLISECOND);
          }
          world.after(later, () -> lose(copy));
        });
    if (before == Before.NO_TOKENS) {
      cluster.telling = state -> CopyState.UNKNOWN;
    }
  }

  /** The copy holds its commits back, and drops their history in the moment that it shows them. */
  private void lose(SimCopy copy) {
    long held = world.nanosBetween(1, MOST_HELD_MILLIS);
    long shown = cluster.version();
    faults.tell(name + " loses history after " + before, held);
    copy.stall(2 * held);
    world.after(
        held,
        () -> {
          copy.stall(0);
          if (before == Before.NO_TOKENS) {
            copy.reseed(1);
          }
          copy.collectAll();
          lostThrough = copy.historyLostThrough();
          lost = cluster.hasTransferIn(shown, lostThrough);
        });
  }

  @Override
  public void judge(RunState report) {
    require(report.findings().isEmpty(), Invariant.NO_FALSE_ALARM, "accused", report);
    if (lost) {
      world.mark("lost after " + before);
      require(report.ending().verdict() != Verdict.PASS, Invariant.PASS_EARNED, "lost", report);
      String cause = before == Before.NO_TOKENS ? "Store.state" : "was not replaced";
      require(
          report.ending().reasons().stream().anyMatch(reason -> says(reason, cause))
              || hasLostReplies(),
          Invariant.SETTLES,
          "no reason says " + cause,
          report);
      if (report.ending().reasons().stream().anyMatch(reason -> says(reason, cause))) {
        boolean told =
            report.verifiedThrough().getOrDefault(name, 0L) < lostThrough
                && report.notChecked().stream().anyMatch(text -> text.contains(name + " between"));
        require(told, Invariant.PASS_EARNED, "verified past " + lostThrough, report);
      }
    }
  }

  private boolean says(Reason reason, String cause) {
    return reason.code() == ReasonCode.HISTORY_LOST
        && reason.text().startsWith(name)
        && reason.text().contains(cause);
  }
}
