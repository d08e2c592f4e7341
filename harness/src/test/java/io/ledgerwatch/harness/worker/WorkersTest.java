package io.ledgerwatch.harness.worker;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.log.StreamWriter.State;
import io.ledgerwatch.harness.reads.MemoryBook;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.SimReplyDisk;
import io.ledgerwatch.harness.sim.engine.SimStore;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.harness.worker.Load.Mode;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

class WorkersTest {
  private static final Bank BANK = new Bank(1, 20_000, 2_000_000, 0.9, 5);

  private final World world = new World(1);
  private final SimNode node = world.start("worker-1");
  private final SimStore store = new SimStore(world);
  private final MemoryLog log = new MemoryLog(node);
  private final MemoryBook book = new MemoryBook();
  private Workers workers;
  private long rate;
  private int batches;
  private int rivals;

  @AfterEach
  void noReadWasCalledWrong() {
    assertThat(book.proven()).isEmpty();
  }

  private void start(Bank bank, long perSecond) {
    start(Specs.of(bank, 4, perSecond, 1, 2, 1), UnaryOperator.identity());
  }

  private void start(RunSpec spec, UnaryOperator<Store> wrapper) {
    rate = spec.rate();
    store.open(spec.bank());
    store.watch(
        new SimStore.Witness() {
          @Override
          public void sent(Transactions batch) {
            batches++;
            // At a lower rate, whole rounds have one transfer.
            rivals += batch.size() == 1 && rate > 100 ? 1 : 0;
          }
        });
    workers =
        new Workers(
            spec,
            "worker-1",
            node,
            wrapper.apply(store.connect(node)),
            log,
            new SimReplyDisk(),
            book.open("worker-1"));
    order(Mode.PAUSE, 1);
  }

  private void order(Mode mode, int seconds) {
    for (int i = 0; i < seconds * 5; i++) {
      workers.direct(new Load.Order(mode, (double) rate));
      world.run(Duration.ofMillis(200));
    }
  }

  /** Has the store give these answers to the next writes to the first slot, and apply none. */
  private void overruleFirstSlot(Commits.Status... answers) {
    Deque<Commits.Status> left = new ArrayDeque<>(List.of(answers));
    store.watch(
        new SimStore.Witness() {
          @Override
          public Commits.Status overrule(Transactions batch, int transaction) {
            long slot = batch.keys().get(batch.endWrite(transaction) - 1);
            return slot == firstSlot() ? left.poll() : null;
          }
        });
  }

  private long firstSlot() {
    return Streams.slotKey(log.streams.get(1).stream(), 0, 1);
  }

  @ParameterizedTest
  @CsvSource({"5,101", "150,101", "5000,620"})
  void commitsAverageTheOrderedRateInFewBatches(long perSecond, int mostBatches) {
    start(BANK, perSecond);
    order(Mode.RUN, 20);
    assertThat((double) log.count(Outcome.COMMITTED) / (20 * perSecond)).isBetween(0.99, 1.01);
    assertThat(batches - rivals).isLessThan(mostBatches + 10);
    assertThat(rivals).as("two rivals, at most twice a second").isLessThanOrEqualTo(2 * 2 * 20);
    assertThat(workers.status().waits().p99Micros()).isBetween(3_000L, 30_000L);
  }

  @Test
  void nothingCommitsWhileTheLoadWaitsForReadersAndAShortWaitIsMadeUp() {
    start(BANK, 1000);
    order(Mode.RUN, 2);
    workers.waitForReaders(true);
    long drawn = log.recorded();

    order(Mode.RUN, 1);
    assertThat(log.recorded()).isEqualTo(drawn);

    workers.waitForReaders(false);
    order(Mode.RUN, 2);
    assertThat((double) log.count(Outcome.COMMITTED)).isBetween(4900.0, 5200.0);
  }

  @Test
  void besideABorrowerNoReceiptIsOverwrittenBeforeItIsVerified() {
    RunSpec spec = Specs.of(BANK, 4, 100, 1, 2, 1).on(true, true);
    start(spec, UnaryOperator.identity());
    order(Mode.RUN, 30);
    assertThat(log.recorded()).isEqualTo(4L * spec.slots());
    assertThat(workers.status().awaitsAudit()).isTrue();

    log.streams.forEach(stream -> stream.verified = 10);
    assertThat(workers.status().awaitsAudit()).isFalse();
    order(Mode.RUN, 5);
    assertThat(log.recorded()).isEqualTo(4L * (spec.slots() + 10));
  }

  @Test
  void onlyACommittedTransferHasAnAcknowledgement() {
    RunSpec spec = Specs.of(new Bank(1, 8, 8000, 0.9, 5), 4, 200, 1, 2, 1);
    start(
        spec,
        inner ->
            new ForwardingStore(inner) {
              @Override
              public CompletableFuture<Commits> commit(Transactions batch) {
                return inner
                    .commit(batch)
                    .thenApply(
                        answers -> {
                          IntStream.range(0, answers.size()).forEach(i -> answers.sentTo(i, 2));
                          return answers;
                        });
              }
            });
    overruleFirstSlot(Commits.Status.REFUSED);
    workers.acknowledgements().serve(node);
    order(Mode.RUN, 1);
    order(Mode.PAUSE, 4);

    SimNode launcher = world.start("launcher");
    MemoryLog.Writer stream = log.streams.get(1);
    assertThat(stream.outcomes).contains(Outcome.COMMITTED, Outcome.ABORTED);
    var answers =
        IntStream.rangeClosed(0, stream.outcomes.size())
            .mapToObj(i -> Acknowledgements.ask(spec, launcher, new TransferId(stream.stream(), i)))
            .toList();
    order(Mode.PAUSE, 1);
    for (int i = 0; i < answers.size(); i++) {
      boolean committed = i < stream.outcomes.size() && stream.outcomes.get(i) == Outcome.COMMITTED;
      assertThat(
              answers
                  .get(i)
                  .join()
                  .map(heard -> List.of(heard.member(), (int) heard.sinceAnswered().toSeconds())))
          .isEqualTo(committed ? Optional.of(List.of(2, 4)) : Optional.empty());
    }
  }

  @Test
  void aShortStallIsMadeUpAndALongOneIsNot() {
    start(BANK, 500);
    node.pause();
    order(Mode.RUN, 1);
    node.resume();
    order(Mode.RUN, 4);
    assertThat(log.count(Outcome.COMMITTED)).isBetween(2450L, 2600L);
    world.cut("worker-1", SimStore.NAME);
    order(Mode.RUN, 10);
    assertThat(workers.status().able()).isFalse();
    world.heal("worker-1", SimStore.NAME);
    order(Mode.RUN, 5);
    assertThat(workers.status().able()).isTrue();
    assertThat(log.count(Outcome.COMMITTED)).isBetween(5500L, 6200L);
  }

  @Test
  void eightHotAccountsDoNotFloodTheLog() {
    start(new Bank(1, 8, 8000, 0.9, 5), 60_000);
    order(Mode.RUN, 10);
    assertThat(log.count(Outcome.COMMITTED)).isGreaterThan(1500);
    assertThat(log.recorded()).isLessThan(6 * log.count(Outcome.COMMITTED));
  }

  @Test
  void aStoreThatHasLostItsAccountsDoesNotFloodTheLog() {
    start(BANK, 3000);
    LongStream.range(0, BANK.accounts()).forEach(account -> store.put(account, null));
    order(Mode.RUN, 5);
    assertThat(log.recorded()).isBetween(1L, 3000L);
  }

  @Test
  void transfersThatAllOverdrawAskTheStoreForNoCommit() {
    start(new Bank(1, 20_000, 1, 0, 5), 4);
    workers.direct(new Load.Order(Mode.RUN, 4).at(0));
    order(Mode.RUN, 5);
    assertThat(batches).isZero();
    assertThat(workers.status().effort().offers().all()).isNotEmpty();
    assertThat(workers.status().effort().tries().all()).isEmpty();
    assertThat(workers.status().effort().loneTries().all()).isEmpty();
  }

  @Test
  void aSlowStoreIsNotBuried() {
    long[] freeAt = {0};
    start(
        Specs.of(new Bank(1, 200_000, 20_000_000, 0, 5), 40, 0, 1, 1, 1),
        inner ->
            new ForwardingStore(inner) {
              @Override
              public CompletableFuture<Commits> commit(Transactions batch) {
                freeAt[0] = Math.max(freeAt[0], world.nowNanos()) + batch.size() * 1_000_000L;
                CompletableFuture<Void> served = new CompletableFuture<>();
                world.after(freeAt[0] - world.nowNanos(), () -> served.complete(null));
                return served.thenCompose(ignored -> inner.commit(batch));
              }
            });
    order(Mode.RUN, 20);
    assertThat(log.count(Outcome.COMMITTED)).as("of the 20,000 it can do").isGreaterThan(18_000);
    assertThat(workers.status().waits().maxMicros()).isLessThan(800_000);
  }

  @Test
  void loadEndsWithTheLeaseAndStopClosesEveryStreamForGood() {
    start(BANK, 100);
    order(Mode.RUN, 1);
    world.run(Duration.ofSeconds(20));
    assertThat(log.count(Outcome.COMMITTED)).isBetween(550L, 600L);
    order(Mode.STOP, 1);
    order(Mode.RUN, 1);
    assertThat(log.streams).hasSize(4).allMatch(stream -> stream.closed);
  }

  @Test
  void idleStreamsAreKeptAlive() {
    start(BANK, 100);
    order(Mode.PAUSE, 5);
    assertThat(log.streams).allMatch(stream -> node.nanoTime() - stream.aliveAt < 300_000_000);
  }

  @ParameterizedTest
  @NullSource
  @ValueSource(strings = {"-3", "", "ten", "999999999999999999", "99999999999999999999999"})
  void aBadBalanceAbortsItsTransfersAndIsLeftAlone(String text) {
    start(new Bank(1, 4, 400, 0, 5), 100);
    byte[] bad = text == null ? null : text.getBytes(US_ASCII);
    store.put(2, bad);
    order(Mode.RUN, 2);
    assertThat(log.count(Outcome.COMMITTED)).isPositive();
    assertThat(store.get(2)).isEqualTo(bad);
  }

  @Test
  void aStalledStreamIsReplacedAndThenClosed() {
    start(BANK, 200);
    order(Mode.RUN, 1);
    log.streams.forEach(stream -> stream.state = State.STALLED);
    order(Mode.RUN, 4);
    assertThat(log.streams.subList(0, 4)).allMatch(stream -> stream.closed);
    assertThat(log.count(Outcome.COMMITTED)).isGreaterThan(950);
  }

  @Test
  void aReplyThatGivesOnlyABoundIsLoggedWithNoPosition() {
    start(BANK, 100);
    overruleFirstSlot(Commits.Status.COMMITTED_BY);
    order(Mode.RUN, 1);
    assertThat(log.streams.get(1).outcomes.get(0)).isEqualTo(Outcome.COMMITTED);
    assertThat(log.streams.get(1).versions.get(0)).isZero();
  }

  @Test
  void balancesUpToTheLargestTotalAreMoved() {
    start(new Bank(1, 2, 1L << 62, 0, 1_000_000_000_000L), 20);
    order(Mode.RUN, 2);
    assertThat(log.count(Outcome.COMMITTED)).isGreaterThan(10);
    assertThat(LongStream.of(0, 1).map(key -> Long.parseLong(new String(store.get(key), US_ASCII))))
        .doesNotContain(1L << 61)
        .matches(balances -> balances.get(0) + balances.get(1) == 1L << 62);
  }

  @Test
  void aSlotThatLacksAnAcknowledgedTransferIsNeverWrittenOverAndIsReported() {
    start(BANK, 500);
    overruleFirstSlot(Commits.Status.COMMITTED);
    order(Mode.RUN, 6);
    assertThat(log.streams.get(1).outcomes).hasSizeGreaterThan(600);
    assertThat(store.get(firstSlot())).isNull();
    assertThat(workers.status().lacked())
        .isEqualTo(new TransferId(Streams.ofSlotKey(firstSlot()), 0));
    order(Mode.STOP, 1);
    assertThat(log.streams).allMatch(stream -> stream.closed);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSweepFindsALostCommitWhoseSlotIsNotUsedAgain(boolean lost) {
    start(BANK, 500);
    if (lost) {
      overruleFirstSlot(Commits.Status.COMMITTED);
    }
    order(Mode.RUN, 1);
    order(Mode.PAUSE, 3);
    assertThat(workers.status().lacked()).isNull();
    long drawn = log.recorded();

    order(Mode.SWEEP, 3);

    assertThat(workers.status().lacked())
        .isEqualTo(lost ? new TransferId(Streams.ofSlotKey(firstSlot()), 0) : null);
    assertThat(log.recorded()).isEqualTo(drawn);
  }

  @Test
  void aSlotThatCatchesUpIsNoLongerReported() {
    start(BANK, 500);
    order(Mode.RUN, 4);
    byte[] receipt = store.get(firstSlot());
    store.put(firstSlot(), null);
    order(Mode.RUN, 5);
    assertThat(workers.status().lacked()).isNotNull();
    store.put(firstSlot(), receipt);
    store.setStaleShare(0.3);
    order(Mode.RUN, 1);
    for (int second = 0; second < 10; second++) {
      order(Mode.RUN, 1);
      assertThat(workers.status().lacked()).isNull();
    }
  }

  @Test
  void aDoubtWhoseSlotGoesBackIsLeftToAnAuditor() {
    start(BANK, 500);
    order(Mode.RUN, 1);
    assertThat(store.get(firstSlot())).isNotNull();
    store.watch(
        new SimStore.Witness() {
          @Override
          public Commits.Status overrule(Transactions batch, int transaction) {
            if (batch.keys().get(batch.endWrite(transaction) - 1) != firstSlot()) {
              return null;
            }
            store.put(firstSlot(), null);
            store.watch(new SimStore.Witness() {});
            return Commits.Status.UNKNOWN;
          }
        });
    order(Mode.RUN, 18);
    MemoryLog.Writer stuck = log.streams.get(1);
    assertThat(store.get(firstSlot())).isNull();
    assertThat(node.nanoTime() - stuck.aliveAt).isGreaterThan(3_000_000_000L);
    stuck.state = State.SEALED;
    order(Mode.RUN, 1);
    assertThat(log.handIns).extracting(MemoryLog.HandIn::stream).containsExactly(stuck.stream());
    assertThat(log.streams).hasSize(5);
  }
}
