package io.ledgerwatch.harness.sim;

import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.RowHistory;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.harness.capture.AuditorRoom;
import io.ledgerwatch.harness.sim.engine.Broken.Invariant;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.harness.sim.schedule.RunSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import io.ledgerwatch.harness.sim.store.Cluster;
import io.ledgerwatch.harness.sim.store.Commit;
import io.ledgerwatch.harness.sim.store.Mode;
import io.ledgerwatch.harness.sim.store.Outcast;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A store that cannot read the past goes on committing, and never serves its history again. */
class NoMoreHistorySimulationTest {
  @Test
  void aSoundStoreIsNeitherPassedNorBlamed() {
    play(Gone::new);
  }

  /** An adapter may say that the history is gone, or fail as if it might come back. */
  @ParameterizedTest
  @EnumSource(names = {"COLLECTED", "UNAVAILABLE"})
  void aWrongBalanceIsFoundWithTrueBounds(StoreException.Kind kind) {
    play(
        seed ->
            new Gone(seed) {
              private long struckAt;

              {
                failure = kind;
              }

              @Override
              void strike() {
                // A transfer mends the row here, so it is damaged again once load has stopped.
                world.after(4000 * World.MILLISECOND, this::damage);
                world.after(Specs.LOAD.toNanos(), this::damage);
              }

              private void damage() {
                struckAt = struckAt == 0 ? cluster.version() : struckAt;
                Cluster.COPIES.forEach(copy -> cluster.copy(copy).rot(0, "123456"));
              }

              @Override
              public void judge(RunState report) {
                require(!report.findings().isEmpty(), Invariant.RIGHT_FINDING, "no entry", report);
                Finding entry = report.findings().get(0);
                require(
                    entry.accounts().stream().anyMatch(one -> one.account() == 0)
                        && entry.goodThrough() <= struckAt
                        && struckAt <= entry.badAt(),
                    Invariant.RIGHT_FINDING,
                    "account 0 went wrong at " + struckAt,
                    report);
              }
            });
  }

  @Test
  void aFindingAfterANewHistoryHasBegunSaysWhatEndedTheLast() {
    play(
        seed ->
            new Gone(seed) {
              @Override
              void strike() {
                resumed = true;
                damage();
              }

              /** Again and again, as a transfer mends the row. */
              private void damage() {
                Cluster.COPIES.forEach(copy -> cluster.copy(copy).rot(0, "123456"));
                world.after(10 * World.MILLISECOND, this::damage);
              }

              @Override
              public void judge(RunState report) {
                require(
                    !report.findings().isEmpty()
                        && report.ending().reasons().stream()
                            .map(Reason::text)
                            .anyMatch(line -> line.endsWith("The store said: gone")),
                    Invariant.RIGHT_FINDING,
                    "no entry, or no cause",
                    report);
              }
            });
  }

  @Test
  void aWrongBalanceOnAFollowerIsFound() {
    Schedules.requireStillHold(
        Schedules.withModes(
            seed ->
                new Gone(seed) {
                  @Override
                  void strike() {
                    world.after(
                        Specs.LOAD.toNanos(), () -> cluster.copy("follower").rot(0, "123456"));
                  }

                  @Override
                  public void judge(RunState report) {
                    require(
                        !report.findings().isEmpty(),
                        Invariant.RIGHT_FINDING,
                        "the follower is wrong",
                        report);
                  }
                },
            Mode.NO_OLD_READS,
            Mode.DOWNSTREAM),
        1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aBankThatTheLeaderHasNoRoomForIsJudgedAsAWhole(boolean damaged) {
    play(
        seed ->
            new Gone(seed) {
              {
                room =
                    new AuditorRoom(
                        room.keptBytes(),
                        room.inHandBytes(),
                        room.answerBytes(),
                        1,
                        room.outcomes(),
                        room.slots());
              }

              @Override
              void strike() {
                world.after(
                    Specs.LOAD.toNanos(),
                    () -> Outcast.move(cluster.copy("replica-2"), 0, damaged ? 7 : 0));
              }

              @Override
              public void judge(RunState report) {
                require(
                    report.findings().stream()
                        .map(Finding::copies)
                        .toList()
                        .equals(damaged ? List.of(List.of("replica-2")) : List.of()),
                    Invariant.RIGHT_FINDING,
                    "damaged: " + damaged,
                    report);
              }
            });
  }

  @Test
  void aLossIsCounted() {
    play(
        seed ->
            new Gone(seed) {
              private List<Commit> lost = List.of();

              @Override
              void strike() {
                lost = cluster.goBackTo(goneAt, null).stream().filter(Commit::isTransfer).toList();
              }

              @Override
              public void judge(RunState report) {
                Finding.Lost said =
                    report.findings().isEmpty() ? null : report.findings().get(0).lost();
                long told = lost.stream().filter(this::isRemembered).count();
                require(
                    said != null
                        && told > 0
                        && told <= said.transfers()
                        && said.transfers() <= lost.size(),
                    Invariant.RIGHT_FINDING,
                    "it lost " + told + " to " + lost.size(),
                    report);
              }
            });
  }

  private static void play(LongFunction<RunSchedule> schedules) {
    Schedules.requireAllHold(3, Schedules.withModes(schedules, Mode.NO_OLD_READS));
  }

  private static class Gone extends RunSchedule {
    private boolean gone;
    boolean resumed;
    private final Map<String, Long> refused = new HashMap<>();
    long goneAt;
    StoreException.Kind failure = StoreException.Kind.COLLECTED;

    Gone(long seed) {
      super(seed, false);
      troubled = false;
      reading = false;
      truth.distrustStore();
    }

    @Override
    public Store connect(SimNode node) {
      return new ForwardingStore(super.connect(node)) {
        @Override
        public Optional<RowHistory> history() {
          return super.history()
              .map(
                  kept ->
                      (copy, range, after, through, pages) ->
                          refuses(copy, after, through)
                              ? CompletableFuture.failedFuture(new StoreException(failure, "gone"))
                              : kept.changes(copy, range, after, through, pages));
        }
      };
    }

    @Override
    public void plan() {
      underLoad(
          1000,
          2000,
          () -> {
            gone = true;
            goneAt = cluster.version();
            world.after(300 * World.MILLISECOND, this::strike);
          });
    }

    void strike() {}

    /** A new history begins above all that a copy has refused. */
    private boolean refuses(String copy, long after, long through) {
      if (gone && !resumed) {
        refused.merge(copy, through, Math::max);
        return true;
      }
      return after < refused.getOrDefault(copy, 0L);
    }

    @Override
    public void judge(RunState report) {
      require(
          report.ending().verdict() == Verdict.INCONCLUSIVE,
          Invariant.NO_FALSE_ALARM,
          "not inconclusive",
          report);
    }
  }
}
