package io.ledgerwatch.harness.sim.schedule;

import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.IntentLogReader;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.harness.log.IntentLogKeeper;
import io.ledgerwatch.harness.log.Spending;
import io.ledgerwatch.harness.log.reader.LogKeeper;
import io.ledgerwatch.harness.sim.engine.Broken;
import io.ledgerwatch.harness.sim.engine.Broken.Invariant;
import io.ledgerwatch.harness.sim.engine.LedgerCheck;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.SimStore;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.worker.Fencer;
import io.ledgerwatch.harness.worker.Load;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The log and settlement under the worst leadership that they must bear: both auditors lead all the
 * time, and now and then seal the streams of workers that are well.
 */
public class LogSchedule extends Schedule {
  private static final Duration ORDERS = Duration.ofMillis(250);
  private static final Duration ROUND = Duration.ofMillis(400);
  private static final Duration TIME_TO_SETTLE = Duration.ofSeconds(30);

  private final SimStore store;
  private final LedgerCheck ledger = new LedgerCheck(world, spec, truth);
  private Load.Mode mode = Load.Mode.PAUSE;
  private IntentLogKeeper newestKeeper;
  private IntentLogKeeper.LogStatus status;
  private IntentLogKeeper.LogStatus latest;

  /** How often in a round a log node gives up on its closed streams. */
  double spendShare;

  private int listed;
  private long stoppedAt;

  public LogSchedule(long seed) {
    super(seed, false);
    store = new SimStore(world);
    store.setStaleShare(world.chance(0.5) ? 0 : 0.2);
    if (world.chance(0.2)) {
      store.beVague();
    } else {
      truth.requirePositions();
    }
    if (seed % 2 == 0) {
      store.takeChains();
    }
    store.watch(truth);
  }

  @Override
  public Store connect(SimNode node) {
    return store.connect(node);
  }

  @Override
  public void play() {
    store.open(spec.bank());
    Specs.nodes(spec).forEach(this::boot);
    CompletableFuture<Boolean> begun = newestKeeper.begin();
    require(world.runUntil(begun::isDone, TIME_TO_SETTLE) && begun.join(), "the log never began");
    mode = Load.Mode.RUN;
    strike();
    // Half of the runs end on the heels of their faults; the others show that load comes back.
    long before = truth.committed();
    if (world.chance(0.5)) {
      require(world.runUntil(() -> truth.committed() > before + 5, TIME_TO_SETTLE), "no load");
    }
    mode = Load.Mode.STOP;
    world.run(ORDERS.multipliedBy(2));
    stoppedAt = world.nowNanos();
    require(world.runUntil(this::isClosed, TIME_TO_SETTLE), "streams stay open");
    require(world.runUntil(ledger::hasVerifiedAll, TIME_TO_SETTLE), "transfers stay unverified");
    require(
        world.markers().containsKey("replies lost")
            || world.runUntil(
                () -> latest.unheard().stream().allMatch(one -> one.transfers().isEmpty()),
                TIME_TO_SETTLE),
        "replies are not handed in");
    if (world.chance(0.2)) {
      spendShare = 1;
      require(world.runUntil(() -> listed == 0, TIME_TO_SETTLE), "streams do not retire");
      world.run(ROUND.multipliedBy(2));
      truth.checkFinal(latest.counts());
      world.mark("streams retired");
    }
    // Requests that were still on their way must change nothing.
    Specs.nodes(spec).forEach(node -> world.node(node).kill());
    world.run(TIME_TO_SETTLE);
    truth.checkFinal(status.counts());
  }

  void strike() {
    faults.plan(Specs.LOAD.toMillis() / 2);
    world.run(Duration.ofNanos(faults.endsAt() - world.nowNanos()));
  }

  @Override
  void bootLeadership(SimNode node, Load load) {
    if (load != null) {
      node.every(ORDERS, () -> direct(load));
    } else if (spec.auditors().contains(node.self())) {
      LogKeeper keeper = new LogKeeper(spec, node, node, new Fencer(spec, connect(node), node));
      newestKeeper = keeper;
      Duration offset = Duration.ofNanos(world.nanosBetween(0, ROUND.toMillis()));
      node.schedule(offset, () -> node.every(ROUND, () -> lead(node, keeper)));
    }
  }

  private void direct(Load load) {
    double rate = (double) spec.rate() / spec.workerNodes().size();
    load.direct(new Load.Order(mode, rate));
  }

  private void lead(SimNode node, IntentLogKeeper keeper) {
    if (mode == Load.Mode.PAUSE) {
      // A leader tends the log only once it has begun.
      return;
    }
    long askedAt = world.nowNanos();
    keeper.trim(ledger.verified());
    node.when(keeper.settle(stoppedAt > 0 || world.chance(0.02)), this::neverFails);
    node.when(
        keeper.status(),
        (answer, failure) -> {
          neverFails(answer, failure);
          requireNone(answer.disputes());
          require(answer.losses().isEmpty(), "records were lost: " + answer.losses());
          latest = answer;
          status = stoppedAt > 0 && askedAt > stoppedAt && !isClosed() ? answer : status;
        });
    node.when(ledger.outcomes(keeper, node), (page, failure) -> take(page));
    if (spendShare > 0) {
      spec.logGroups().stream()
          .flatMap(List::stream)
          .filter(logNode -> world.chance(spendShare))
          .forEach(logNode -> Spending.spendClosed(node, logNode));
    }
    if (world.chance(0.1)) {
      ledger.lost(keeper, node, world.random().nextLong(store.newest() + 1));
    }
  }

  private void take(IntentLogReader.Page page) {
    if (page.streams().stream().anyMatch(part -> Streams.epoch(part.stream()) > 2)) {
      world.mark("stream replaced");
    }
    if (page.whole()) {
      listed = page.streams().size();
    } else {
      world.mark("ledger not whole");
    }
  }

  private boolean isClosed() {
    return status != null && status.whole() && status.openStreams() == 0;
  }

  private void neverFails(Object answer, Throwable failure) {
    if (failure != null) {
      throw new AssertionError("the keeper failed", failure);
    }
  }

  private void requireNone(List<?> disputes) {
    if (!disputes.isEmpty()) {
      throw new Broken(Invariant.NO_FALSE_ALARM, disputes.toString());
    }
  }

  private void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new Broken(
          Invariant.SETTLES, otherwise + "; " + latest + ", verified " + ledger.verified());
    }
  }
}
