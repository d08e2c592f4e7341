package io.ledgerwatch.harness.sim.schedule;

import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Snapshots;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.Futures;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.log.writer.QuorumLog;
import io.ledgerwatch.harness.sim.engine.Broken;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.harness.sim.store.Misreader;
import io.ledgerwatch.harness.sim.store.Mode;
import io.ledgerwatch.harness.worker.Load;
import io.ledgerwatch.harness.worker.Workers;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * One copy with no old reads, or no history, gives wrong rows to the workers for a second. Its
 * slots are written again within half of that, as under a heavy load. It may lag, and its snapshots
 * may be slow.
 */
public final class BriefReadSchedule extends RunSchedule {
  /** Rings are sized by the planned rate, so workers that exceed it turn them quickly. */
  private static final int HASTE = 20;

  private final String name = oneOf(List.of("primary", "replica-1", "follower"));
  private final Duration scan = Duration.ofSeconds(world.chance(0.5) ? 0 : 10);
  private final Misreader.Strike strike;
  private Misreader misreader;

  public BriefReadSchedule(long seed, Misreader.Strike strike) {
    super(seed, false, BriefReadSchedule::larger);
    this.strike = strike;
    troubled = false;
    modes.removeAll(List.of(Mode.NO_HISTORY, Mode.NO_OLD_READS));
    modes.add(seed % 4 == 0 ? Mode.NO_HISTORY : Mode.NO_OLD_READS);
  }

  private static RunSpec larger(RunSpec drawn) {
    return Specs.of(new Bank(drawn.bank().seed(), 3000, 3_000_000, 0.9, 5), 2, 14, 2, 1, 2);
  }

  @Override
  public void plan() {
    long lag =
        world.chance(0.3) && modes.contains(Mode.NO_OLD_READS) ? 3000 * World.MILLISECOND : 0;
    misreader = new Misreader(world, cluster.copy(name), strike, lag);
    long from = world.chance(0.5) ? 4000 : Specs.LOAD.toMillis() - 1100;
    underLoad(from, from + 600, misreader::strike);
  }

  @Override
  public void judge(RunState report) {
    List<String> found =
        report.findings().stream().map(one -> one.kind() + " " + one.copies()).toList();
    require(
        found.equals(List.of("wrong-read [" + name + "]")),
        Broken.Invariant.RIGHT_FINDING,
        "not one wrong read on " + name,
        report);
  }

  @Override
  public void boot(String node) {
    if (!spec.workerNodes().contains(node)) {
      super.boot(node);
      return;
    }
    SimNode own = world.start(node);
    QuorumLog log = new QuorumLog(spec, own, own);
    Workers workers = new Workers(spec, node, own, connect(own), log, replyDisk(node), book(own));
    bootLeadership(
        own,
        new Load() {
          @Override
          public void direct(Order order) {
            workers.direct(
                new Order(order.mode(), order.rate() * HASTE)
                    .within(order.epochs())
                    .at(order.runMillis()));
          }

          @Override
          public void waitForReaders(boolean waits) {
            workers.waitForReaders(waits);
          }

          @Override
          public Status status() {
            return workers.status();
          }
        });
  }

  @Override
  public Store connect(SimNode node) {
    return new ForwardingStore(super.connect(node)) {
      @Override
      public CompletableFuture<Rows> read(String copy, long position, long[] keys) {
        return super.read(copy, position, keys)
            .thenApply(
                rows -> copy.equals(name) && works(node) ? misreader.read(position, keys) : rows);
      }

      @Override
      public Optional<Snapshots> snapshots() {
        return super.snapshots()
            .map(
                inner ->
                    copy ->
                        inner
                            .open(copy)
                            .thenApply(it -> copy.equals(name) ? new Struck(node, it) : it));
      }
    };
  }

  private boolean works(SimNode node) {
    return spec.workerNodes().contains(node.self());
  }

  private final class Struck implements Snapshots.Snapshot {
    private final SimNode node;
    private final Snapshots.Snapshot inner;

    Struck(SimNode node, Snapshots.Snapshot inner) {
      this.node = node;
      this.inner = inner;
    }

    @Override
    public boolean isPrefix() {
      return inner.isPrefix();
    }

    @Override
    public CompletableFuture<Rows> read(long[] keys) {
      return inner.read(keys).thenApply(rows -> works(node) ? misreader.read(keys) : rows);
    }

    @Override
    public CompletableFuture<Void> scan(KeyRange range, Consumer<Rows> pages) {
      Duration wait = misreader.hasStruck() ? scan : Duration.ZERO;
      return inner.scan(range, pages).thenCompose(done -> Futures.after(node, wait));
    }

    @Override
    public void close() {
      inner.close();
    }
  }
}
