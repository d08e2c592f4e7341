package io.ledgerwatch.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Kind;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.harness.sim.engine.Broken.Invariant;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.harness.sim.schedule.RunSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import io.ledgerwatch.harness.sim.store.Cluster;
import io.ledgerwatch.harness.sim.store.Mode;
import io.ledgerwatch.harness.sim.store.SimCopy;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlotsAfterAGapSimulationTest {
  @Test
  void aReceiptOfAnEndedStreamThatEveryCopyLosesInAGapIsFound() {
    assertThat(Schedules.requireAllHold(12, seed -> new Gap(seed, true)))
        .containsKeys(Stream.of(Lost.values()).map(Lost::name).toArray(String[]::new));
  }

  @Test
  void soIsOneThatTheyLoseWithNoGap() {
    Schedules.requireAllHold(8, seed -> new Gap(seed, false));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void soIsOneThatIsOlderThanTheLogWhileASoundStorePasses(boolean gap) {
    assertThat(
            Schedules.requireAllHold(
                8,
                seed -> {
                  Gap run = new Gap(seed, gap);
                  run.keepSegments(3);
                  return run;
                }))
        .containsKeys("segment trimmed", Lost.NOTHING.name(), Lost.FIRST_RECEIPT.name());
  }

  @Test
  void withNoRowHistoryTheAuditNeedsNoRecordThatItHasVerified() {
    Schedules.requireAllHold(
        8,
        Schedules.withModes(
            seed -> {
              Gap run = new Gap(seed, true);
              run.keepSegments(3);
              return run;
            },
            Mode.NO_HISTORY));
  }

  @Test
  void soIsOneThatABorrowerLosesWithThem() {
    Schedules.requireAllHold(8, seed -> new Gap(seed - 9001, false));
  }

  @Test
  void aLeaderThatBeganJustBeforeTheGapAsksTheLogWhatWasReplaced() {
    Schedules.requireAllHold(
        8,
        seed -> {
          Gap run = new Gap(seed, true);
          run.newLeader = true;
          return run;
        });
  }

  @Test
  void receiptsOfALiveStreamThatEveryMemberLosesAreNoMissingCommit() {
    assertThat(Schedules.requireAllHold(12, AtRest::new)).containsKey("lost");
    Schedules.requireStillHold(AtRest::new, 35, 7200031);
  }

  /** One receipt that the audit has seen, on the members and half the time on the follower too. */
  private static final class AtRest extends RunSchedule {
    private final List<String> victims =
        world.chance(0.5) ? Cluster.COPIES : Cluster.COPIES.subList(0, 3);
    private boolean struck;

    AtRest(long seed) {
      super(seed, false, spec -> Specs.lasting(spec, Duration.ofSeconds(12)));
      troubled = false;
      truth.distrustStore();
    }

    @Override
    public void plan() {
      underLoad(1000, 5000, this::choose);
    }

    private void choose() {
      SimCopy primary = cluster.copy("primary");
      long key = oneOf(primary.slotsWithReceipts());
      String held = primary.value(key);
      world.after(
          world.nanosBetween(1500, 4000),
          () -> {
            struck = victims.stream().allMatch(copy -> held.equals(cluster.copy(copy).value(key)));
            if (struck) {
              victims.forEach(copy -> cluster.copy(copy).rot(key, null));
            }
          });
    }

    @Override
    public void judge(RunState report) {
      if (!struck) {
        requirePass(report);
        return;
      }
      world.mark("lost");
      require(report.ending().verdict() == Verdict.FAIL, Invariant.PASS_EARNED, "no fail", report);
      require(
          report.findings().stream()
              .allMatch(one -> one.firstBadCommit() == null && one.lost() == null),
          Invariant.RIGHT_FINDING,
          "a sound commit is blamed",
          report);
    }
  }

  private enum Lost {
    NOTHING,
    FIRST_RECEIPT,
    LAST_RECEIPT,
    WHOLE_STREAM
  }

  /**
   * The first streams end early, and are verified. Then every copy is reseeded at once, with its
   * last second unread.
   */
  private static final class Gap extends RunSchedule {
    private final Lost lost;
    private final boolean gap;
    private List<Long> ended = List.of();
    private boolean struck;
    boolean newLeader;

    Gap(long seed, boolean gap) {
      super(
          seed,
          false,
          spec ->
              Specs.lasting(Specs.delayed(spec, Duration.ofSeconds(1)), Duration.ofSeconds(20)));
      this.gap = gap;
      troubled = false;
      lost = List.of(Lost.values()).get(Math.floorMod(seed, Lost.values().length));
    }

    @Override
    public void plan() {
      underLoad(
          1000,
          1500,
          () -> spec.workerNodes().forEach(node -> faults.kill(node, 200 * World.MILLISECOND)));
      underLoad(11_000, 19_000, this::reseed);
    }

    private void reseed() {
      List<Long> slots = cluster.copy("primary").slotsWithReceipts();
      long first = Streams.ofSlotKey(slots.get(0));
      ended = slots.stream().filter(key -> Streams.ofSlotKey(key) == first).toList();
      long lasts = world.nanosBetween(1000, 2000);
      if (newLeader) {
        faults.kill(leader().orElseThrow(), lasts);
      }
      for (String name : Cluster.COPIES) {
        SimCopy copy = cluster.copy(name);
        if (gap) {
          copy.reseed(lasts);
        }
        world.after(lasts / 2, () -> victims().forEach(key -> copy.rot(key, null)));
      }
      struck = true;
    }

    private List<Long> victims() {
      return switch (lost) {
        case NOTHING -> List.of();
        case FIRST_RECEIPT -> ended.subList(0, 1);
        case LAST_RECEIPT -> ended.subList(ended.size() - 1, ended.size());
        case WHOLE_STREAM -> ended;
      };
    }

    @Override
    public void judge(RunState report) {
      require(struck, Invariant.SETTLES, "no gap", report);
      world.mark(lost.name());
      if (lost == Lost.NOTHING) {
        requirePass(report);
        return;
      }
      require(report.ending().verdict() == Verdict.FAIL, Invariant.PASS_EARNED, "no fail", report);
      require(report.findings().size() == 1, Invariant.RIGHT_FINDING, "not one entry", report);
      Finding entry = report.findings().get(0);
      require(
          entry.kind().equals(Kind.DAMAGED_ROW.label())
              && Cluster.COPIES.stream()
                  .allMatch(
                      copy ->
                          entry.copies().contains(copy)
                              || (cluster.borrows(copy) && entry.unexamined().contains(copy))),
          Invariant.RIGHT_FINDING,
          "not damage on every copy",
          report);
      world.mark(entry.summary().contains("In the row") ? "row named" : "row not known");
    }
  }
}
