package io.ledgerwatch.harness.sim;

import io.ledgerwatch.harness.capture.AuditorRoom;
import io.ledgerwatch.harness.sim.store.Bug;
import io.ledgerwatch.harness.sim.store.Mode;
import io.ledgerwatch.harness.sim.store.Plant;
import io.ledgerwatch.testing.KnownIssue;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A commit is torn, and the lead auditor has room for only so much of the history around it. */
class SearchCapSimulationTest {
  private static final long ANY = 1L << 30;

  @Test
  void theCommitIsNamedIfThatHistoryFits() {
    play(ANY, 1);
  }

  @Test
  void andIfOnlyAFewCommitsFit() {
    play(200, 1);
  }

  @Test
  void theFirstIsNamedIfMoreAreTornThanFit() {
    play(300, 40);
  }

  @Test
  @KnownIssue(
      value = "a window is cut into slices only where all copies have the same positions",
      failsWith = "no entry for TORN_COMMIT.*FAIL.*: commit null")
  void alsoIfEachCopyHasItsOwnPositions() {
    play(200, 1, Mode.OWN_POSITIONS);
  }

  private static void play(long answerBytes, int strikes, Mode... modes) {
    Schedules.requireAllHold(
        2,
        Schedules.where(
            seed ->
                new BugSchedule(seed) {
                  @Override
                  void plan() {
                    troubled = false;
                    reading = false;
                    room = new AuditorRoom(ANY, ANY, answerBytes, ANY, ANY, ANY);
                    underLoad(2000, 3000, () -> arm(new Plant(Bug.TORN_COMMIT, null, strikes)));
                  }
                },
            drawn -> drawn.modes.equals(Set.of(modes))));
  }
}
