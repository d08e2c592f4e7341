package io.ledgerwatch.harness.sim;

import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.capture.AuditorRoom;
import io.ledgerwatch.harness.sim.engine.Broken;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.schedule.BugSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import io.ledgerwatch.harness.sim.store.Bug;
import io.ledgerwatch.harness.sim.store.Mode;
import io.ledgerwatch.harness.sim.store.Plant;
import io.ledgerwatch.testing.KnownIssue;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** A commit is torn, and the lead auditor has room for only so much of the history around it. */
class SearchCapSimulationTest {
  private static final long ANY = 1L << 30;

  @Test
  void theCommitIsNamedIfThatHistoryFits() {
    play(ANY, 1);
    withNoHistory(ANY);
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
  void alsoIfEachCopyHasItsOwnPositions() {
    play(200, 1, Mode.OWN_POSITIONS);
    play(300, 40, Mode.OWN_POSITIONS);
  }

  @Test
  void soIsOneThatAFollowerWithPositionsOfItsOwnHasSkipped() {
    play(300, () -> new Plant(Bug.SKIPPED_ENTRY, "follower", 1), Mode.DOWNSTREAM);
  }

  @Test
  void damageAtRestLiesWithinItsBoundsThoughTheHistoryOfItsNeighboursDoesNotFit() {
    play(200, () -> new Plant(Bug.BIT_ROT, "replica-1", 1));
  }

  @Test
  void andIfTheStoreHasNoHistory() {
    withNoHistory(400);
  }

  @Test
  void andIfItHasNeitherHistoryNorCommonPositions() {
    play(
        SearchCapSimulationTest::busy,
        400,
        () -> new Plant(Bug.TORN_COMMIT, null, 1),
        Mode.NO_HISTORY,
        Mode.OWN_POSITIONS);
  }

  @Test
  void andIfOneSliceOfTheWindowIsStillTooLarge() {
    UnaryOperator<RunSpec> busier = drawn -> at(1000, drawn);
    play(busier, 300, () -> new Plant(Bug.TORN_COMMIT, null, 1));
    play(busier, 300, () -> new Plant(Bug.TORN_COMMIT, null, 1), Mode.OWN_POSITIONS);
  }

  @Test
  void andIfAnotherCopyHasAGapInThatWindow() {
    for (Set<Mode> modes : List.of(Set.<Mode>of(), Set.of(Mode.OWN_POSITIONS))) {
      Schedules.requireAllHold(
          2,
          Schedules.where(
              seed ->
                  new BugSchedule(seed, SearchCapSimulationTest::busy) {
                    @Override
                    public void plan() {
                      troubled = false;
                      reading = false;
                      room = new AuditorRoom(ANY, ANY, 400, ANY, ANY, ANY);
                      underLoad(
                          2000,
                          3000,
                          () -> {
                            cluster.copy("replica-2").collectAll();
                            arm(new Plant(Bug.TORN_REPLICATION, "replica-1", 1));
                          });
                    }
                  },
              drawn -> drawn.modes.equals(modes)));
    }
  }

  @Test
  void noSoundCopyIsBlamedThoughMoreCommitsChangePlacesThanFit() {
    for (long answerBytes : new long[] {400, 1500, 4000}) {
      Schedules.requireAllHold(
          2,
          Schedules.withNoMode(
              seed ->
                  new BugSchedule(seed, SearchCapSimulationTest::busy) {
                    @Override
                    public void plan() {
                      troubled = false;
                      reading = false;
                      room = new AuditorRoom(ANY, ANY, answerBytes, ANY, ANY, ANY);
                      underLoad(
                          1000, 2000, () -> arm(new Plant(Bug.REORDERED_ENTRY, "replica-2", 50)));
                    }

                    @Override
                    public void judge(RunState report) {
                      require(
                          report.findings().stream()
                              .allMatch(entry -> entry.copies().equals(List.of("replica-2"))),
                          Broken.Invariant.RIGHT_FINDING,
                          "a sound copy is blamed",
                          report);
                    }
                  }));
    }
  }

  @Test
  @KnownIssue(
      value = "a search cannot part the commits of one position",
      failsWith = "No commit was seen, so the kind is uncertain")
  void andIfTheCommitsOfOnePositionDoNotFit() {
    play(
        SearchCapSimulationTest::busy,
        400,
        () -> new Plant(Bug.TORN_COMMIT, null, 1),
        Mode.SHARED_POSITIONS);
  }

  /** The commits of one position do not fit, and no cut can part them. */
  @Test
  void aSearchThatGivesUpSaysThatTheKindIsUncertain() {
    Schedules.requireAllHold(
        1,
        Schedules.where(
            seed ->
                new BugSchedule(seed, SearchCapSimulationTest::busy) {
                  @Override
                  public void plan() {
                    troubled = false;
                    reading = false;
                    room = new AuditorRoom(ANY, ANY, 400, ANY, ANY, ANY);
                    underLoad(2000, 3000, () -> arm(new Plant(Bug.TORN_COMMIT, null, 1)));
                  }

                  @Override
                  public void judge(RunState report) {
                    Finding entry = report.findings().get(0);
                    require(
                        Bug.TORN_COMMIT.isCalled(entry.kind())
                            || entry.summary().contains("the kind is uncertain"),
                        Broken.Invariant.RIGHT_FINDING,
                        "a wrong kind is given as sure",
                        report);
                  }
                },
            drawn -> drawn.modes.equals(Set.of(Mode.NO_HISTORY, Mode.SHARED_POSITIONS))));
  }

  /** A position's commits do not fit, but those of later windows with few transfers do. */
  @Test
  void noCommitIsProvenFirstAfterAWindowThatCouldNotBeSearched() {
    Schedules.requireAllHold(
        4,
        Schedules.where(
            seed ->
                new BugSchedule(seed, SearchCapSimulationTest::busy) {
                  @Override
                  public void plan() {
                    troubled = false;
                    reading = false;
                    room = new AuditorRoom(ANY, ANY, 1500, ANY, ANY, ANY);
                    underLoad(1000, 2000, () -> arm(new Plant(Bug.LATE_LEG, "replica-2", 1)));
                  }

                  @Override
                  public void judge(RunState report) {
                    require(
                        report.findings().stream()
                            .filter(Finding::firstProven)
                            .allMatch(entry -> isFirst(entry, plants.get(0))),
                        Broken.Invariant.RIGHT_FINDING,
                        "a later commit is proven first",
                        report);
                  }
                },
            drawn -> drawn.modes.equals(Set.of(Mode.SHARED_POSITIONS))));
  }

  private static void withNoHistory(long answerBytes) {
    play(
        SearchCapSimulationTest::busy,
        answerBytes,
        () -> new Plant(Bug.TORN_COMMIT, null, 1),
        Mode.NO_HISTORY);
  }

  /** At this rate each window has dozens of transfers. */
  private static RunSpec busy(RunSpec drawn) {
    return at(200, drawn);
  }

  private static RunSpec at(long rate, RunSpec drawn) {
    return Specs.of(new Bank(drawn.bank().seed(), 1000, 1_000_000, 0, 5), 4, rate, 2, 1, 3);
  }

  private static void play(long answerBytes, int strikes, Mode... modes) {
    play(answerBytes, () -> new Plant(Bug.TORN_COMMIT, null, strikes), modes);
  }

  private static void play(long answerBytes, Supplier<Plant> plant, Mode... modes) {
    play(UnaryOperator.identity(), answerBytes, plant, modes);
  }

  private static void play(
      UnaryOperator<RunSpec> change, long answerBytes, Supplier<Plant> plant, Mode... modes) {
    Schedules.requireAllHold(
        2,
        Schedules.where(
            seed ->
                new BugSchedule(seed, change) {
                  @Override
                  public void plan() {
                    troubled = false;
                    reading = false;
                    room = new AuditorRoom(ANY, ANY, answerBytes, ANY, ANY, ANY);
                    underLoad(2000, 3000, () -> arm(plant.get()));
                  }

                  /** With no history, the usual judge is content with bounds. */
                  @Override
                  public void judge(RunState report) {
                    super.judge(report);
                    require(
                        plants.get(0).bug() == Bug.BIT_ROT
                            || report.findings().get(0).firstBadCommit() != null,
                        Broken.Invariant.RIGHT_FINDING,
                        "no commit is named",
                        report);
                  }
                },
            drawn -> drawn.modes.equals(Set.of(modes))));
  }
}
