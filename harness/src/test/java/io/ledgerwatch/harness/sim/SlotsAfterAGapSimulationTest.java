package io.ledgerwatch.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Kind;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.harness.sim.Broken.Invariant;
import io.ledgerwatch.harness.sim.store.Cluster;
import io.ledgerwatch.harness.sim.store.SimCopy;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class SlotsAfterAGapSimulationTest {
  @Test
  void aReceiptOfAnEndedStreamThatEveryCopyLosesInAGapIsFound() {
    assertThat(Schedules.requireAllHold(12, seed -> new Gap(seed, true)))
        .containsKeys(Stream.of(Lost.values()).map(Lost::name).toArray(String[]::new));
  }

  @Test
  @ExpectedToFail(
      value = "no copy is a witness, so the search for a loss names the sound commit as missing",
      withExceptions = AssertionError.class)
  void soIsOneThatTheyLoseWithNoGap() {
    Schedules.requireAllHold(3, seed -> new Gap(seed, false));
  }

  @Test
  @ExpectedToFail(
      value = "the log no longer has its record, and the run passes",
      withExceptions = AssertionError.class)
  void soIsOneThatIsOlderThanTheLog() {
    Schedules.requireStillHold(
        seed -> {
          Gap run = new Gap(seed, true);
          run.keepSegments(3);
          return run;
        },
        List.of(Lost.values()).indexOf(Lost.FIRST_RECEIPT));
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

    Gap(long seed, boolean gap) {
      super(
          seed,
          false,
          spec ->
              Specs.lasting(Specs.delayed(spec, Duration.ofSeconds(1)), Duration.ofSeconds(20)));
      this.gap = gap;
      troubled = false;
      lost = List.of(Lost.values()).get((int) (seed % Lost.values().length));
    }

    @Override
    void plan() {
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
    void judge(RunState report) {
      require(struck, Invariant.SETTLES, "no gap", report);
      world.mark(lost.name());
      if (lost == Lost.NOTHING) {
        requirePass(report);
        return;
      }
      require(report.ending().verdict() == Verdict.FAIL, Invariant.PASS_EARNED, "no fail", report);
      assertThat(report.findings())
          .singleElement()
          .satisfies(
              one -> {
                assertThat(one.kind()).isEqualTo(Kind.DAMAGED_ROW.label());
                assertThat(one.copies()).containsExactlyInAnyOrderElementsOf(Cluster.COPIES);
              });
    }
  }
}
