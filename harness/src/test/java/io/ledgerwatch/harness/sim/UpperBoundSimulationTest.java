package io.ledgerwatch.harness.sim;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Snapshots;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.harness.sim.engine.Broken;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.schedule.BookkeepingSchedule;
import io.ledgerwatch.harness.sim.schedule.RunSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import io.ledgerwatch.harness.sim.store.Mode;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** What is seen at no known position gets bounds that enclose it, however late the audit is. */
class UpperBoundSimulationTest {
  private static final Duration DELAY = Duration.ofSeconds(4);

  @Test
  void aLostMarkerLiesWithinItsBounds() {
    assertThat(Schedules.requireAllHold(8, seed -> new BookkeepingSchedule(seed, DELAY)))
        .containsKey("marker dropped");
  }

  @Test
  void soDoesARowThatItsIndexHasLost() {
    Schedules.requireAllHold(4, Schedules.withModes(DamagedIndex::new, Mode.NO_OLD_READS));
  }

  private static final class DamagedIndex extends RunSchedule {
    private long damagedAt;

    DamagedIndex(long seed) {
      super(seed, false, spec -> Specs.delayed(spec, DELAY));
      troubled = false;
    }

    @Override
    public void plan() {
      underLoad(4500, 5500, () -> damagedAt = cluster.version());
    }

    @Override
    public Store connect(SimNode node) {
      return new ForwardingStore(super.connect(node)) {
        @Override
        public Optional<Snapshots> snapshots() {
          return super.snapshots()
              .map(
                  inner ->
                      copy ->
                          inner
                              .open(copy)
                              .thenApply(
                                  open ->
                                      copy.equals("primary") && damagedAt > 0
                                          ? new Mismatched(open)
                                          : open));
        }
      };
    }

    @Override
    public void judge(RunState report) {
      require(
          report.findings().size() == 1
              && report.findings().stream()
                  .allMatch(
                      one ->
                          one.goodThrough() <= damagedAt
                              && damagedAt <= one.badAt()
                              && one.badAt() <= cluster.version()),
          Broken.Invariant.RIGHT_FINDING,
          "damaged at " + damagedAt,
          report);
    }
  }

  private record Mismatched(Snapshots.Snapshot inner) implements Snapshots.Snapshot {
    @Override
    public boolean isPrefix() {
      return inner.isPrefix();
    }

    @Override
    public CompletableFuture<Rows> read(long[] keys) {
      return inner.read(keys);
    }

    @Override
    public CompletableFuture<Void> scan(KeyRange range, Consumer<Rows> pages) {
      return inner.scan(range, pages);
    }

    @Override
    public CompletableFuture<List<Snapshots.Mismatch>> comparePaths() {
      return completedFuture(List.of(new Snapshots.Mismatch(1, "20", "21")));
    }

    @Override
    public void close() {
      inner.close();
    }
  }
}
