package io.ledgerwatch.harness.sim;

import io.ledgerwatch.harness.capture.AuditorRoom;
import io.ledgerwatch.harness.sim.store.Bug;
import io.ledgerwatch.harness.sim.store.Plant;
import io.ledgerwatch.testing.KnownIssue;
import org.junit.jupiter.api.Test;

/** A commit is torn, and the lead auditor has room for only so much of the history around it. */
class SearchCapSimulationTest {
  private static final long ANY = 1L << 30;

  @Test
  void theCommitIsNamedIfThatHistoryFits() {
    play(ANY);
  }

  @Test
  @KnownIssue(
      value = "a search gives up on history that does not fit in one answer",
      failsWith = "no entry for TORN_COMMIT.*FAIL.*: commit null")
  void andIfOnlyAFewCommitsFit() {
    play(200);
  }

  private static void play(long answerBytes) {
    Schedules.requireAllHold(
        2,
        Schedules.withNoMode(
            seed ->
                new BugSchedule(seed) {
                  @Override
                  void plan() {
                    troubled = false;
                    reading = false;
                    room = new AuditorRoom(ANY, ANY, answerBytes, ANY, ANY, ANY);
                    underLoad(2000, 3000, () -> arm(new Plant(Bug.TORN_COMMIT, null, 1)));
                  }
                }));
  }
}
