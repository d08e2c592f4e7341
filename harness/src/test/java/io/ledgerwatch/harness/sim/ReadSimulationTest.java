package io.ledgerwatch.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Snapshots;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.harness.sim.engine.Broken;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.harness.sim.schedule.BusySearchSchedule;
import io.ledgerwatch.harness.sim.schedule.RunSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import io.ledgerwatch.harness.sim.store.Mode;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/**
 * Whole runs on a store with no old reads, of which one copy answers some reads wrongly or never.
 */
class ReadSimulationTest {
  private static final String COPY = "replica-1";

  @Test
  void aRowThatOnlyTheHeapHasFailsTheRunHoweverLateItComes() {
    assertThat(Schedules.requireAllHold(8, HiddenRow::new)).containsKey("replayed");
  }

  @Test
  void aCopyThatIsNeverReadByBothPathsCannotPass() {
    assertThat(Schedules.requireAllHold(1, NoComparison::new)).containsKey("no pass");
  }

  @Test
  void aCopyThatGivesNoSingleAccountCannotPass() {
    assertThat(Schedules.requireAllHold(1, NoPointReads::new)).containsKey("no pass");
  }

  @Test
  void loadGoesOnUntilACopyThatWasDownForAllOfItHasBeenRead() {
    assertThat(Schedules.requireAllHold(3, Absent::new)).containsKey("made up");
  }

  @Test
  void loadMakesWayForASearchThatItHoldsUp() {
    assertThat(Schedules.requireAllHold(4, BusySearchSchedule::new)).containsKey("replayed");
  }

  private static <T> CompletableFuture<T> refused() {
    return CompletableFuture.failedFuture(
        new StoreException(StoreException.Kind.UNAVAILABLE, "no"));
  }

  /** Gives a subclass the snapshots of {@link #COPY}. */
  private abstract static class OfOneCopy extends RunSchedule {
    OfOneCopy(long seed) {
      super(seed, false);
      troubled = false;
      reading = true;
      modes.remove(Mode.NO_HISTORY);
      modes.add(Mode.NO_OLD_READS);
    }

    @Override
    public void plan() {}

    CompletableFuture<List<Snapshots.Mismatch>> compare() {
      return CompletableFuture.completedFuture(List.of());
    }

    boolean answers(long[] keys) {
      return true;
    }

    final void requireInconclusive(RunState report, ReasonCode code, String text) {
      Reason reason = report.ending().reasons().stream().findFirst().orElse(null);
      require(
          report.ending().verdict() == Verdict.INCONCLUSIVE
              && reason.code() == code
              && reason.text().contains(text),
          Broken.Invariant.PASS_EARNED,
          "not " + code,
          report);
      world.mark("no pass");
    }

    @Override
    public final Store connect(SimNode node) {
      return new ForwardingStore(super.connect(node)) {
        @Override
        public Optional<Snapshots> snapshots() {
          Snapshots inner = super.snapshots().orElseThrow();
          return Optional.of(
              copy ->
                  inner.open(copy).thenApply(open -> copy.equals(COPY) ? new Altered(open) : open));
        }
      };
    }

    private final class Altered implements Snapshots.Snapshot {
      private final Snapshots.Snapshot inner;

      Altered(Snapshots.Snapshot inner) {
        this.inner = inner;
      }

      @Override
      public boolean isPrefix() {
        return inner.isPrefix();
      }

      @Override
      public CompletableFuture<Rows> read(long[] keys) {
        return answers(keys) ? inner.read(keys) : refused();
      }

      @Override
      public CompletableFuture<Void> scan(KeyRange range, Consumer<Rows> pages) {
        return inner.scan(range, pages);
      }

      @Override
      public CompletableFuture<List<Snapshots.Mismatch>> comparePaths() {
        return compare();
      }

      @Override
      public void close() {
        inner.close();
      }
    }
  }

  private static final class HiddenRow extends OfOneCopy {
    private boolean planted;

    HiddenRow(long seed) {
      super(seed);
    }

    @Override
    public void plan() {
      long end = Specs.LOAD.toMillis() - 100;
      underLoad(world.chance(0.7) ? end - 100 : 300, end, () -> planted = true);
    }

    @Override
    CompletableFuture<List<Snapshots.Mismatch>> compare() {
      return CompletableFuture.completedFuture(
          planted ? List.of(new Snapshots.Mismatch(7, "100", "100 and 105")) : List.of());
    }

    @Override
    public void judge(RunState report) {
      List<String> found =
          report.findings().stream().map(one -> one.kind() + " " + one.copies()).toList();
      require(
          found.equals(List.of("damaged-row [" + COPY + "]")),
          Broken.Invariant.RIGHT_FINDING,
          "not one damaged row",
          report);
    }
  }

  private static final class NoComparison extends OfOneCopy {
    NoComparison(long seed) {
      super(seed);
    }

    @Override
    CompletableFuture<List<Snapshots.Mismatch>> compare() {
      return refused();
    }

    @Override
    public void judge(RunState report) {
      requireInconclusive(
          report, ReasonCode.CLOSING_INCOMPLETE, COPY + " (to be read by its index");
    }
  }

  private static final class NoPointReads extends OfOneCopy {
    NoPointReads(long seed) {
      super(seed);
    }

    @Override
    boolean answers(long[] keys) {
      return Keys.table(keys[0]) != Keys.ACCOUNTS;
    }

    @Override
    public void judge(RunState report) {
      requireInconclusive(
          report, ReasonCode.TOO_LITTLE_READING, COPY + " answered reads of single rows for 0 ms");
    }
  }

  private static final class Absent extends OfOneCopy {
    Absent(long seed) {
      super(seed);
    }

    /** Every wall clock is set back by five seconds while the copy is away. */
    @Override
    public long wallNanos() {
      long now = world.nowNanos();
      return now < 12_000 * World.MILLISECOND ? now : now - 5000 * World.MILLISECOND;
    }

    @Override
    public void plan() {
      underLoad(1, 100, () -> cluster.copy(COPY).goDown(Specs.LOAD.multipliedBy(2).toNanos()));
    }

    @Override
    public void judge(RunState report) {
      requirePass(report);
      long beyond = report.reads().longestUnreadMillis() - 2 * Specs.LOAD.toMillis();
      require(
          beyond >= 0 && beyond < 500 && report.reads().longestUnreadCopy().equals(COPY),
          Broken.Invariant.RIGHT_FINDING,
          "unread: " + report.reads(),
          report);
      require(
          report.loadMillis() > 2 * Specs.LOAD.toMillis(),
          Broken.Invariant.PASS_EARNED,
          "it was not read under load",
          report);
      world.mark("made up");
    }
  }
}
