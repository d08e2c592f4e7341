package io.ledgerwatch.harness.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.reads.MemoryBook;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.SimReplyDisk;
import io.ledgerwatch.harness.sim.engine.SimStore;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.engine.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Several nodes on a small, hot bank, where most attempts must abort. */
class ContentionTest {
  private static final int SECONDS = 10;

  private final World world = new World(1);
  private final SimStore store = new SimStore(world);
  private boolean addsDifferences;

  @ParameterizedTest
  @CsvSource({
    "8, 0.9, 80, 2, 20",
    "8, 1.1, 80, 4, 20",
    "8, 0, 40, 3, 60",
    "100, 0.9, 500, 3, 40",
    "1000, 1.1, 2407, 3, 50",
    "1000, 1.1, 1200, 3, 100",
    "10000, 1.2, 3000, 2, 60"
  })
  void theRateIsHeld(long accounts, double skew, long rate, int nodes, long commitMillis) {
    assertThat(shareCommitted(accounts, skew, rate, nodes, commitMillis)).isBetween(0.9, 1.02);
  }

  /** This rate takes all of the 32 attempts that the pacer allows for each commit. */
  @Test
  void atTheLimitOfAttemptsEnoughCommitsForAPassByDefault() {
    assertThat(shareCommitted(1000, 1.1, 1500, 3, 100)).isBetween(0.8, 1.02);
  }

  /** Without chains, none of these reaches a quarter of its rate. */
  @ParameterizedTest
  @CsvSource({
    "8, 0, 80, 2, 150",
    "8, 1.1, 80, 3, 150",
    "8, 0.9, 2000, 3, 40",
    "100, 0.9, 1000, 3, 150",
    "100, 1.1, 1000, 2, 150",
    "100, 0.6, 10000, 1, 40"
  })
  void chainsHoldTheRateOnASlowStore(
      long accounts, double skew, long rate, int nodes, long commitMillis) {
    store.takeChains();
    assertThat(shareCommitted(accounts, skew, rate, nodes, commitMillis)).isBetween(0.9, 1.02);
  }

  @ParameterizedTest
  @CsvSource({"true, 0.9, 1.02", "false, 0, 0.8"})
  void onlyAStoreThatAddsDifferencesIsSentEveryTransferOnAHotAccountOfALargeBank(
      boolean adds, double leastShare, double mostShare) {
    store.takeChains();
    addsDifferences = adds;
    assertThat(shareCommitted(100_000, 2, 1000, 1, 40)).isBetween(leastShare, mostShare);
  }

  /** At 2,048 attempts a node, these rounds would carry under half of the rate. */
  @Test
  void aStoreThatIsFarAwayGetsMoreRoundsAtOnce() {
    store.takeChains();
    assertThat(shareCommitted(1_000_000, 0, 8000, 2, 900)).isBetween(0.8, 1.02);
  }

  @Test
  void andEnoughOfThemThoughMostAttemptsAbortOnHotAccounts() {
    store.takeChains();
    assertThat(shareCommitted(200_000, 0.9, 17_000, 2, 1100)).isBetween(0.8, 1.02);
  }

  private double shareCommitted(
      long accounts, double skew, long rate, int nodes, long commitMillis) {
    RunSpec spec = Specs.of(new Bank(1, accounts, accounts * 100, skew, 5), 16, rate, nodes, 1, 1);
    store.open(spec.bank());
    List<MemoryLog> logs = new ArrayList<>();
    for (String name : spec.workerNodes()) {
      SimNode node = world.start(name);
      MemoryLog log = new MemoryLog(node);
      logs.add(log);
      Workers workers =
          new Workers(
              spec,
              name,
              node,
              slow(node, commitMillis),
              log,
              new SimReplyDisk(),
              new MemoryBook().open(name));
      node.every(
          Duration.ofMillis(200),
          () -> workers.direct(new Load.Order(Load.Mode.RUN, (double) rate / nodes)));
    }
    world.run(Duration.ofSeconds(SECONDS));
    long committed = logs.stream().mapToLong(log -> log.count(Outcome.COMMITTED)).sum();
    return (double) committed / (rate * SECONDS);
  }

  private Store slow(SimNode node, long commitMillis) {
    return new ForwardingStore(store.connect(node)) {
      @Override
      public boolean addsDifferences() {
        return addsDifferences;
      }

      @Override
      public CompletableFuture<Commits> commit(Transactions batch) {
        CompletableFuture<Void> due = new CompletableFuture<>();
        node.schedule(Duration.ofMillis(commitMillis), () -> due.complete(null));
        return due.thenCompose(ignored -> super.commit(batch));
      }
    };
  }
}
