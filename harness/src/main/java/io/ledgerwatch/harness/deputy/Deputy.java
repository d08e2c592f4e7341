package io.ledgerwatch.harness.deputy;

import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.audit.join.Join;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.capture.Auditors;
import io.ledgerwatch.harness.capture.ReceiptSource;
import io.ledgerwatch.harness.log.reader.LogKeeper;
import io.ledgerwatch.wire.CallException;
import io.ledgerwatch.wire.Loop;
import io.ledgerwatch.wire.Method;
import io.ledgerwatch.wire.Network;
import io.ledgerwatch.wire.Out;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/**
 * Does the work on a cell's log group for any leader that asks. It keeps nothing that cannot be
 * worked out again, so a leader may replace it at any time, and two leaders may both use it.
 */
public final class Deputy {
  private static final Duration ABANDONED = Duration.ofSeconds(10);

  private static final Duration SETTLE_TIMEOUT = Duration.ofSeconds(1);

  private static final int JOINS_OF_A_CELL = 2;

  private record Post(String leader, int cell) {}

  private final RunSpec spec;
  private final Network network;
  private final Loop loop;
  private final LogKeeper log;
  private final FenceReader fences;
  private final boolean keepsReceipts;
  private final RandomGenerator random;
  private final Map<Post, GroupJoin> joins = new HashMap<>();

  private final Set<Integer> settling = new HashSet<>();

  /** Starts serving, on the loop of the log keeper. {@code random} must differ between lives. */
  public Deputy(
      RunSpec spec,
      Network network,
      Loop loop,
      LogKeeper log,
      Function<long[], CompletableFuture<LatestRows>> readLatest,
      boolean keepsReceipts,
      RandomGenerator random) {
    this.keepsReceipts = keepsReceipts;
    this.spec = spec;
    this.network = network;
    this.loop = loop;
    this.log = log;
    fences = new FenceReader(loop, readLatest, spec.slots());
    this.random = random;
    serve(
        DeputyCalls.APPOINT,
        (leader, in) -> appoint(leader, in.json(DeputyCalls.Appointment.class)));
    serve(DeputyCalls.ORDER, (leader, in) -> obey(leader, in.json(DeputyCalls.Order.class)));
    serve(DeputyCalls.SETTLE, (leader, in) -> settle(in.count(), in.flag()));
    loop.every(ABANDONED, () -> joins.values().removeIf(join -> join.isIdleFor(ABANDONED)));
  }

  /** Has each cell's silent streams settled, or all of them. The log shows what comes of it. */
  public static void orderSettling(Auditors auditors, boolean everyStream) {
    Set<String> able = Set.copyOf(auditors.readers());
    for (int cell = 0; cell < auditors.cells().count(); cell++) {
      Out body = new Out().unsigned(cell).flag(everyStream);
      auditors
          .cells()
          .deputy(cell, able)
          .ifPresent(
              deputy -> auditors.network().call(deputy, DeputyCalls.SETTLE, body, SETTLE_TIMEOUT));
    }
  }

  private CompletableFuture<Out> settle(int cell, boolean everyStream) {
    if (settling.add(cell)) {
      loop.when(log.settle(cell, everyStream), (done, never) -> settling.remove(cell));
    }
    return CompletableFuture.completedFuture(new Out());
  }

  private void serve(Method method, Network.Handler handler) {
    network.serve(method, (leader, body) -> loop.submit(() -> handler.handle(leader, body)));
  }

  /** The id is made here, so that a late appointment cannot pass for the join that it replaces. */
  private CompletableFuture<Out> appoint(String leader, DeputyCalls.Appointment appointment) {
    int cell = appointment.cell();
    Join join = new Join(spec.bank(), spec.slots(), appointment.window(), appointment.from());
    long id = random.nextLong();
    joins.put(
        new Post(leader, cell),
        new GroupJoin(
            id,
            join,
            keepsReceipts,
            loop,
            from -> log.outcomes(cell, from),
            stretch -> ReceiptSource.fetch(network, stretch.sources(), cell, stretch.tallied()),
            fences::shown));
    dropTheOldest(cell);
    return CompletableFuture.completedFuture(new Out().fixed(id));
  }

  /** A join that catches up can take hundreds of megabytes, and leaders may change quickly. */
  private void dropTheOldest(int cell) {
    long now = loop.nanoTime();
    joins.entrySet().stream()
        .filter(one -> one.getKey().cell == cell)
        .sorted(Comparator.comparingLong(one -> now - one.getValue().orderedAt()))
        .skip(JOINS_OF_A_CELL)
        .map(Map.Entry::getKey)
        .toList()
        .forEach(joins::remove);
  }

  private CompletableFuture<Out> obey(String leader, DeputyCalls.Order order) {
    GroupJoin join = joins.get(new Post(leader, order.cell()));
    if (join == null || join.id != order.join()) {
      throw CallException.refusal(0, "no such join");
    }
    return join.obey(order).thenApply(report -> new Out().json(report));
  }
}
