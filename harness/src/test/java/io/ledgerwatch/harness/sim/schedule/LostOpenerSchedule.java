package io.ledgerwatch.harness.sim.schedule;

import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.harness.Roster;
import io.ledgerwatch.harness.sim.engine.World;

/**
 * The first leader has opened the bank, and is gone for good before it has told any other node. It
 * must not have written a heartbeat that forbids its successor to open the bank again.
 */
public final class LostOpenerSchedule extends RunSchedule {
  private final String opener = spec.auditors().get(0);

  public LostOpenerSchedule(long seed) {
    super(seed, false);
    troubled = false;
  }

  @Override
  public void plan() {
    world.after(0, this::watch);
  }

  @Override
  public void judge(RunState report) {
    requirePass(report);
  }

  private void watch() {
    if (shelf(opener).filter(saved -> saved.facts().progress() != null).isEmpty()) {
      world.after(World.MILLISECOND, this::watch);
      return;
    }
    world.mark("the opener is lost");
    Roster.of(spec).all().forEach(node -> world.cut(opener, node));
    world.after(world.nanosBetween(300, 900), () -> world.node(opener).kill());
  }
}
