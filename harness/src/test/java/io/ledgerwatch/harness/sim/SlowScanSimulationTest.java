package io.ledgerwatch.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Snapshots;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.harness.sim.engine.Broken;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.schedule.RunSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import io.ledgerwatch.harness.sim.schedule.SlowingSchedule;
import io.ledgerwatch.harness.sim.store.Mode;
import io.ledgerwatch.harness.sim.store.Outcast;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Beside another user's long transaction, PostgreSQL's scans wade through dead rows. */
class SlowScanSimulationTest {
  private static final Duration SCAN = Duration.ofSeconds(22);
  private static final Duration PROMISED = Duration.ofSeconds(30);

  @Test
  void damageAtRestIsReportedInTimeThoughScansAreSlow() {
    assertThat(Schedules.requireAllHold(2, SlowScans::new)).containsKey("in time");
  }

  /** They happen to quicken just as the rate is lowered. */
  @Test
  void scansThatAreSlowAtAnyRateCostUnderAFifthOfTheLoad() {
    Schedules.requireAllHold(
        1, seed -> SlowingSchedule.withScansOf((copy, passed) -> passed < 0.1 ? 18_700 : 13_000));
  }

  @Test
  void andKeepTheAuditWithinAMinute() {
    Map<String, Long> millis =
        Map.of("primary", 11_300L, "replica-1", 18_700L, "replica-2", 17_000L, "follower", 15_500L);
    Schedules.requireAllHold(
        1, seed -> SlowingSchedule.withScansOf((copy, passed) -> millis.get(copy)));
  }

  private static final class SlowScans extends RunSchedule {
    private boolean slow;
    private Instant due = Instant.MAX;

    SlowScans(long seed) {
      super(seed, false);
      troubled = false;
      reading = false;
      modes.remove(Mode.NO_HISTORY);
      modes.add(Mode.NO_OLD_READS);
    }

    @Override
    public void plan() {
      underLoad(1000, 1100, () -> slow = true);
      underLoad(
          7000,
          7500,
          () -> {
            Outcast.move(cluster.copy("replica-2"), spec.bank().accounts() - 1, 5);
            due = Instant.EPOCH.plusNanos(wallNanos()).plus(PROMISED);
          });
    }

    @Override
    public Store connect(SimNode node) {
      return new ForwardingStore(super.connect(node)) {
        @Override
        public Optional<Snapshots> snapshots() {
          Snapshots inner = super.snapshots().orElseThrow();
          return Optional.of(
              copy -> inner.open(copy).thenApply(open -> slow ? new Slow(node, open) : open));
        }
      };
    }

    @Override
    public void judge(RunState report) {
      require(
          report.findings().stream().anyMatch(one -> one.reportedAt().isBefore(due)),
          Broken.Invariant.RIGHT_FINDING,
          "nothing by " + due,
          report);
      world.mark("in time");
    }
  }

  private record Slow(SimNode node, Snapshots.Snapshot inner) implements Snapshots.Snapshot {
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
      CompletableFuture<Void> waited = new CompletableFuture<>();
      node.schedule(range.contains(0) ? SCAN : Duration.ZERO, () -> waited.complete(null));
      return inner.scan(range, pages).thenCompose(read -> waited);
    }

    @Override
    public void close() {
      inner.close();
    }
  }
}
