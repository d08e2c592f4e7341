package io.ledgerwatch.harness.sim.schedule;

import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.harness.sim.engine.Broken.Invariant;
import io.ledgerwatch.harness.sim.store.Bug;
import io.ledgerwatch.harness.sim.store.Plant;
import java.time.Duration;

/** The audit is 40 s late, under a load that would otherwise start lower. */
public final class LateAuditSchedule extends PacedSchedule {
  private static final int RATE = 1500;
  private static final Duration DELAY = Duration.ofSeconds(40);

  private final Plant plant = new Plant(Bug.TORN_COMMIT, null, 1);
  private long committedBefore;

  public LateAuditSchedule(long seed) {
    super(seed, RATE, Duration.ofSeconds(60), DELAY, 0.01);
  }

  @Override
  public void plan() {
    underLoad(
        2000,
        3000,
        () -> {
          committedBefore = cluster.transfers();
          cluster.arm(plant);
        });
  }

  @Override
  public void judge(RunState report) {
    Long bad = plant.struck().get(0).version();
    require(
        report.findings().stream().anyMatch(one -> bad.equals(one.firstBadCommit())),
        Invariant.RIGHT_FINDING,
        plant.toString(),
        report);
    long behind = cluster.transfers() - committedBefore;
    require(behind >= RATE * DELAY.toSeconds(), Invariant.SETTLES, "behind " + behind, report);
  }
}
