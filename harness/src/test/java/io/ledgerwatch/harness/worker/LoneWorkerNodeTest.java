package io.ledgerwatch.harness.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.Futures;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.reads.MemoryBook;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.SimReplyDisk;
import io.ledgerwatch.harness.sim.engine.SimStore;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.engine.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The store answers long before the next round, and may try each call's transactions in turn. */
class LoneWorkerNodeTest {
  private static final int SECONDS = 10;

  private final World world = new World(1);
  private final SimStore store = new SimStore(world);

  /** The rows of the first transaction of each call that is under way. */
  private final List<List<Long>> beginning = new ArrayList<>();

  private int races;

  @ParameterizedTest
  @CsvSource({"20, true", "20, false", "30000, true", "100000, true"})
  void transfersOfOneAccountStillBeginAtTheSameMoment(long accounts, boolean chains) {
    if (chains) {
      store.takeChains();
    }
    RunSpec spec = Specs.of(new Bank(1, accounts, accounts * 100, 0.9, 5), 16, 500, 1, 1, 1);
    store.open(spec.bank());
    String name = spec.workerNodes().get(0);
    SimNode node = world.start(name);
    Workers workers =
        new Workers(
            spec,
            name,
            node,
            watched(node),
            new MemoryLog(node),
            new SimReplyDisk(),
            new MemoryBook().open(name));
    node.every(Duration.ofMillis(200), () -> workers.direct(new Load.Order(Load.Mode.RUN, 500)));

    world.run(Duration.ofSeconds(SECONDS));

    assertThat(races).as("races, at about one a second or more").isGreaterThanOrEqualTo(SECONDS);
  }

  private Store watched(SimNode node) {
    return new ForwardingStore(store.connect(node)) {
      @Override
      public CompletableFuture<Commits> commit(Transactions batch) {
        List<Long> rows =
            IntStream.range(0, batch.endWrite(0)).mapToObj(batch.keys()::get).toList();
        races += beginning.stream().allMatch(other -> Collections.disjoint(other, rows)) ? 0 : 1;
        beginning.add(rows);
        return Futures.after(node, Duration.ofMillis(1))
            .thenRun(() -> beginning.remove(rows))
            .thenCompose(due -> super.commit(batch));
      }
    };
  }
}
