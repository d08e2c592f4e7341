package io.ledgerwatch.harness.sim.schedule;

import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.harness.sim.engine.Broken.Invariant;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.harness.sim.store.Bug;
import io.ledgerwatch.harness.sim.store.Plant;
import io.ledgerwatch.harness.sim.store.SimCopy;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/**
 * The first member is down for 30 s, beside a borrower. Meanwhile that has a wrong balance, which
 * is mended before the member is back; or it skips a commit; or nothing is wrong.
 */
public final class LenderAwaySchedule extends BugSchedule {
  /** What befalls the borrower. */
  public enum Harm {
    NONE,
    MENDED,
    SKIP
  }

  private static final long SECOND = 1000 * World.MILLISECOND;

  private final Harm harm;
  private final Plant skip = new Plant(Bug.SKIPPED_ENTRY, "follower", 1);
  private long rightThrough;
  private Instant backAt;
  private boolean skippedMeanwhile;

  public LenderAwaySchedule(long seed, Harm harm) {
    super(seed, spec -> Specs.lasting(spec, Duration.ofSeconds(12)));
    this.harm = harm;
    troubled = false;
  }

  @Override
  public void plan() {
    underLoad(
        1000,
        1200,
        () -> {
          cluster.copy("primary").goDown(30 * SECOND);
          world.after(SECOND / 2, this::skip);
          world.after(14 * SECOND, this::damage);
          backAt = Instant.EPOCH.plusNanos(wallNanos() + 30 * SECOND);
        });
  }

  private void skip() {
    if (harm == Harm.SKIP) {
      arm(skip);
      world.after(3 * SECOND, () -> skippedMeanwhile = skip.hasStruck());
    }
  }

  /** By now the load is over, so no transfer mends the row. */
  private void damage() {
    if (harm == Harm.MENDED) {
      SimCopy follower = cluster.copy("follower");
      rightThrough = cluster.version();
      String right = follower.value(0);
      follower.rot(0, "7777777");
      world.after(10 * SECOND, () -> follower.rot(0, right));
    }
  }

  @Override
  public void judge(RunState report) {
    boolean reportedMeanwhile =
        report.findings().stream().anyMatch(one -> one.reportedAt().isBefore(backAt));
    require(
        reportedMeanwhile || (harm != Harm.MENDED && !skippedMeanwhile),
        report.ending().verdict() == Verdict.PASS ? Invariant.PASS_EARNED : Invariant.RIGHT_FINDING,
        "nothing was reported while the first member was away: " + harm,
        report);
    if (harm != Harm.MENDED) {
      super.judge(report);
      return;
    }
    require(
        report.findings().size() == 1 && bounds(report.findings().get(0)),
        Invariant.RIGHT_FINDING,
        "no entry for a row that went wrong after " + rightThrough,
        report);
    world.mark("mended row reported");
  }

  private boolean bounds(Finding entry) {
    return entry.copies().equals(List.of("follower"))
        && entry.firstBadCommit() == null
        && entry.accounts().stream().anyMatch(one -> one.account() == 0)
        && entry.goodThrough() <= rightThrough
        && entry.badAt() >= rightThrough;
  }
}
