package io.ledgerwatch.harness.sim.schedule;

import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.harness.Roster;
import java.util.List;

/**
 * The leader sleeps while its successor verifies and moves the pin. It wakes up with the store in
 * reach and no other auditor, and finds its history collected. That is no loss.
 */
public final class StaleLeaderSchedule extends RunSchedule {
  public StaleLeaderSchedule(long seed) {
    super(seed, false);
    troubled = false;
  }

  @Override
  public void plan() {
    underLoad(1, 1500, this::strand);
  }

  @Override
  public void judge(RunState report) {
    requirePass(report);
  }

  private void strand() {
    String leader = leader().orElseThrow();
    long asleep = world.nanosBetween(4000, 6000);
    List<String> others =
        Roster.of(spec).all().stream().filter(node -> !node.equals(leader)).toList();
    faults.pause(leader, asleep);
    for (String other : others) {
      world.cut(leader, other);
      world.cut(other, leader);
    }
    world.after(
        asleep + world.nanosBetween(500, 6000),
        () -> {
          for (String other : others) {
            world.heal(leader, other);
            world.heal(other, leader);
          }
        });
  }
}
