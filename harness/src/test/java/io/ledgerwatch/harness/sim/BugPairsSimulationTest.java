package io.ledgerwatch.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Kind;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.workload.Mix;
import io.ledgerwatch.audit.workload.Terms;
import io.ledgerwatch.harness.sim.engine.Broken.Invariant;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.harness.sim.schedule.BugSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import io.ledgerwatch.harness.sim.store.Bug;
import io.ledgerwatch.harness.sim.store.Cluster;
import io.ledgerwatch.harness.sim.store.Mode;
import io.ledgerwatch.harness.sim.store.Plant;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * One bug strikes soon after another. The earlier one has its entry, and no commit is proven first
 * unless that one is. With {@code -Dsim.times} the seeds go through every pair in both orders.
 */
class BugPairsSimulationTest {
  private static final long SECOND = 1000 * World.MILLISECOND;

  /** Each leaves a commit to blame, on any store that has a history. Empty is write skew. */
  private static final List<Optional<Bug>> BUGS =
      Stream.concat(
              Stream.of(Optional.<Bug>empty()),
              Stream.of(Bug.values())
                  .filter(bug -> bug.place() != Bug.Place.READ)
                  .filter(
                      bug ->
                          !List.of(Bug.BIT_ROT, Bug.SLIPPED_NUMBERS, Bug.REORDERED_ENTRY)
                              .contains(bug))
                  .map(Optional::of))
          .toList();

  private static Optional<Bug> numbered(long number) {
    return BUGS.get(Math.floorMod(number, BUGS.size()));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writeSkewIsNamedThoughAnotherBugFollows(boolean thirdDown) {
    assertThat(
            Schedules.requireAllHold(
                6, seed -> new Pair(seed, Optional.empty(), numbered(seed), thirdDown)))
        .containsKeys("both struck", "proven first");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theEarlierOfAnyTwoIsProvenFirst(boolean thirdDown) {
    assertThat(
            Schedules.requireAllHold(
                6,
                seed ->
                    new Pair(
                        seed, numbered(seed), numbered(seed / BUGS.size() + 3 * seed), thirdDown)))
        .containsKeys("both struck", "proven first");
  }

  @Test
  void writeSkewIsReportedWhileALogGroupHasNoQuorum() {
    assertThat(
            Schedules.requireAllHold(
                4, seed -> new Pair(seed, Optional.empty(), Optional.empty(), true)))
        .containsKey("reported with no quorum");
  }

  private static final class Pair extends BugSchedule {
    private static final long DOWN_NANOS = 35 * SECOND;

    private final Optional<Bug> first;
    private final Optional<Bug> second;
    private final boolean thirdDown;
    private Instant downAt;

    Pair(long seed, Optional<Bug> first, Optional<Bug> second, boolean thirdDown) {
      super(seed, spec -> Specs.with(spec, Terms.PLAIN.with(new Mix(4, 2, 0.5, true))));
      this.first = first;
      this.second = second;
      this.thirdDown = thirdDown;
      troubled &= !thirdDown;
      modes.remove(Mode.NO_HISTORY);
    }

    @Override
    public void plan() {
      underLoad(
          300,
          3000,
          () ->
              strike(
                  first,
                  () ->
                      world.after(
                          first.equals(second) ? 0 : world.nanosBetween(1, 600), this::goOn)));
    }

    private void goOn() {
      strike(
          second,
          () -> {
            world.mark("both struck");
            if (thirdDown) {
              takeAThirdDown();
            }
          });
    }

    private void strike(Optional<Bug> bug, Runnable then) {
      if (bug.isEmpty()) {
        cluster.allowsWriteSkew = true;
        once(() -> cluster.firstBrokenLimit().isPresent(), then);
        return;
      }
      Plant plant = draw(List.of(bug.get()), Cluster.COPIES, 1);
      // Two that leave one shape on one copy are one entry.
      if (plants.stream().noneMatch(plant::resembles)) {
        arm(plant);
        once(plant::hasStruck, then);
      } else {
        then.run();
      }
    }

    private void once(BooleanSupplier holds, Runnable then) {
      if (holds.getAsBoolean()) {
        then.run();
      } else {
        world.after(20 * World.MILLISECOND, () -> once(holds, then));
      }
    }

    /** Those nodes are chosen whose loss holds the check against the intent log back. */
    private void takeAThirdDown() {
      Stream.concat(spec.logGroups().get(0).stream().limit(2), spec.workerNodes().stream().limit(1))
          .forEach(node -> faults.kill(node, DOWN_NANOS));
      downAt = Instant.EPOCH.plusNanos(wallNanos());
    }

    private Optional<Plant> earlierPlant() {
      return plants.stream()
          .filter(Plant::hasStruck)
          .min(Comparator.comparingLong(Plant::rightThrough));
    }

    private boolean isSkewFirst() {
      return cluster.firstBrokenLimit().orElse(Long.MAX_VALUE)
          <= earlierPlant().map(Plant::rightThrough).orElse(Long.MAX_VALUE - 1);
    }

    private Optional<Finding> entryOfTheEarlier(RunState report) {
      return report.findings().stream()
          .filter(
              one ->
                  isSkewFirst()
                      ? one.kind().equals(Kind.BROKEN_LIMIT.label())
                          && Long.valueOf(cluster.firstBrokenLimit().getAsLong())
                              .equals(one.firstBadCommit())
                      : isFirst(one, earlierPlant().orElseThrow()))
          .findFirst();
    }

    @Override
    public void judge(RunState report) {
      boolean broken = cluster.firstBrokenLimit().isPresent();
      require(
          broken
              || report.findings().stream()
                  .noneMatch(one -> one.kind().equals(Kind.BROKEN_LIMIT.label())),
          Invariant.RIGHT_FINDING,
          "no limit was broken",
          report);
      if (!isSkewFirst() && earlierPlant().filter(plant -> !mayGoUnseen(plant)).isEmpty()) {
        return;
      }
      Optional<Finding> entry = entryOfTheEarlier(report);
      require(
          entry.isPresent(),
          Invariant.RIGHT_FINDING,
          "no entry for the earlier bug; broken at " + cluster.firstBrokenLimit(),
          report);
      if (downAt != null && isSkewFirst()) {
        require(
            entry.get().reportedAt().isBefore(downAt.plusSeconds(30)),
            Invariant.RIGHT_FINDING,
            "the breach waited for the log",
            report);
        world.mark("reported with no quorum");
      }
      if (entry.get().firstProven()) {
        world.mark("proven first");
      } else {
        require(
            entry.get().firstBadCommit() == null
                || report.findings().stream()
                    .noneMatch(one -> one.firstProven() && one.badAt() > entry.get().badAt()),
            Invariant.RIGHT_FINDING,
            "only a later commit is proven first",
            report);
      }
    }
  }
}
