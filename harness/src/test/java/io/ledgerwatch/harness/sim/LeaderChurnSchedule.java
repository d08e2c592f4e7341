package io.ledgerwatch.harness.sim;

/** A bug, while whoever leads is killed again and again, through the search and the closing. */
final class LeaderChurnSchedule extends BugSchedule {

  LeaderChurnSchedule(long seed) {
    super(seed);
    troubled = false;
  }

  @Override
  void plan() {
    super.plan();
    killEachLeader();
  }
}
