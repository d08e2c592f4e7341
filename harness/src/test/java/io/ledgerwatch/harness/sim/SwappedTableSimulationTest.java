package io.ledgerwatch.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.harness.Futures;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.harness.sim.schedule.RunSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import io.ledgerwatch.harness.sim.store.Cluster;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One commit puts an old copy of all rows in their place, as the rename of a collection does. */
class SwappedTableSimulationTest {
  @Test
  void everyMemberHasLostTheCommitsSinceThatCopy() {
    Schedules.requireAllHold(2, Schedules.withNoMode(seed -> new Swap(seed, 0)));
  }

  @Test
  void alsoThoseThatApplyTheSwapLate() {
    Schedules.requireAllHold(6, Schedules.withNoMode(seed -> new Swap(seed, 6000)));
  }

  private static final class Swap extends RunSchedule {
    private final long lagMillis;
    private boolean locked;
    private long replicasAt = Long.MAX_VALUE;

    Swap(long seed, long lagMillis) {
      super(seed, false);
      this.lagMillis = lagMillis;
      troubled = false;
      reading = false;
      truth.distrustStore();
    }

    @Override
    public void plan() {
      underLoad(
          1000,
          2000,
          () -> {
            SimNode job = world.start("job");
            Store store = cluster.connect(job);
            CompletableFuture<?> done =
                rows(store)
                    .thenCombine(
                        Futures.after(job, Duration.ofSeconds(1)),
                        (copy, later) -> {
                          locked = true;
                          return copy;
                        })
                    .thenCompose(
                        copy ->
                            Futures.after(job, Duration.ofMillis(200))
                                .thenCompose(drained -> rows(store))
                                .thenCompose(
                                    now ->
                                        swap(
                                            store,
                                            now.keySet().stream().mapToLong(key -> key).toArray(),
                                            copy)))
                    .thenRun(() -> locked = false);
            job.when(done, (any, failure) -> assertThat(failure).isNull());
          });
    }

    private CompletableFuture<Commits> swap(Store store, long[] keys, Map<Long, byte[]> copy) {
      replicasAt = cluster.version();
      world.after(lagMillis * World.MILLISECOND, () -> replicasAt = Long.MAX_VALUE);
      return store
          .readLatest(keys)
          .thenCompose(
              read -> {
                Transactions batch = new Transactions(1);
                for (int i = 0; i < keys.length; i++) {
                  byte[] old = copy.get(keys[i]);
                  if (!Arrays.equals(old, read.values().get(i))) {
                    // A run deletes no row, so a batch has no method for that.
                    batch.keys().add(keys[i]);
                    batch.stamps().add(read.stamps().get(i));
                    batch.expected().add(read.values(), i);
                    batch.values().add(old);
                  }
                }
                batch.end();
                return store.commit(batch);
              });
    }

    private static CompletableFuture<Map<Long, byte[]>> rows(Store store) {
      Map<Long, byte[]> rows = new TreeMap<>();
      return store
          .newest("primary")
          .thenCompose(
              at ->
                  store.scan(
                      "primary",
                      at,
                      KeyRange.ALL,
                      page ->
                          IntStream.range(0, page.size())
                              .forEach(i -> rows.put(page.keys().get(i), page.values().get(i)))))
          .thenApply(done -> rows);
    }

    @Override
    public Store connect(SimNode node) {
      return new ForwardingStore(super.connect(node)) {
        @Override
        public CompletableFuture<LatestRows> readLatest(long[] keys) {
          return locked
              ? CompletableFuture.failedFuture(new IllegalStateException("locked"))
              : super.readLatest(keys);
        }

        @Override
        public CompletableFuture<Long> newest(String copy) {
          return super.newest(copy)
              .thenApply(at -> copy.equals("primary") ? at : Math.min(at, replicasAt));
        }
      };
    }

    @Override
    public void judge(RunState report) {
      assertThat(report.findings().get(0).kind())
          .as("%s", report.findings())
          .isEqualTo("lost-history");
      assertThat(report.findings())
          .as("%s", report.findings())
          .map(Finding::copies)
          .containsOnly(Cluster.COPIES);
    }
  }
}
