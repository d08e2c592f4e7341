package io.ledgerwatch.harness.sim.schedule;

/** A bug, while whoever leads is killed again and again, through the search and the closing. */
public final class LeaderChurnSchedule extends BugSchedule {

  public LeaderChurnSchedule(long seed) {
    super(seed);
    troubled = false;
  }

  @Override
  public void plan() {
    super.plan();
    killEachLeader();
  }
}
