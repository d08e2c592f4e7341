package io.ledgerwatch.harness.worker;

import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.EpochRange;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.ReadCounts;
import io.ledgerwatch.audit.workload.Workload;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.log.IntentLog;
import io.ledgerwatch.harness.log.StreamIds;
import io.ledgerwatch.harness.reads.SuspicionBook;
import io.ledgerwatch.harness.reads.WorkerReads;
import io.ledgerwatch.harness.time.Tenths;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The workers of one node: takes orders, and keeps streams open. */
public final class Workers implements Load {
  static final Duration TICK = Duration.ofMillis(100);

  private static final Logger LOG = LoggerFactory.getLogger(Workers.class);
  private static final Duration KEEP_ALIVE = Duration.ofMillis(250);
  private static final Duration PERIOD = Duration.ofSeconds(1);
  private static final long PROBE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final Loop loop;
  private final Store store;
  private final int ring;
  private final ReplyBook book;
  private final HandIns handIns;
  private final WorkerStreams streams;
  private final Pacer pacer;
  private final WorkerHealth health;
  private final SlotWatch slots;
  private final SlotSweep sweep;
  private final WorkerReads reads;
  private final Pipeline pipeline;
  private Consumer<String> tenths = lines -> {};
  private boolean stopped;
  private boolean probing;
  private boolean hasReadBack;

  /** The workers hand in what is on their disk at once, and open no stream before an order. */
  public Workers(
      RunSpec spec,
      String node,
      Loop loop,
      Store store,
      IntentLog log,
      ReplyDisk disk,
      SuspicionBook suspicions) {
    this.loop = loop;
    this.store = store;
    ring = spec.slots();
    book = ReplyBook.takeOver(disk);
    handIns = new HandIns(new Workload(spec.bank()), loop, log, book);
    streams = new WorkerStreams(spec, node, loop, log, book, handIns);
    pacer = new Pacer(spec, store.takesChains(), loop.nanoTime());
    health = new WorkerHealth(loop);
    slots = new SlotWatch(loop, store);
    sweep = new SlotSweep(loop, store, slots);
    reads = new WorkerReads(spec, loop, store, suspicions);
    pipeline = new Pipeline(spec, loop, store, streams, pacer, book, slots, reads, health);
    loop.every(TICK, this::tick);
    loop.every(TICK, pipeline::keepTrying);
    loop.every(TICK, slots::tick);
    loop.every(KEEP_ALIVE, streams::keepAlive);
    loop.every(PERIOD, health::endPeriod);
    loop.every(PERIOD, book::tidy);
  }

  @Override
  public void direct(Order order) {
    long now = loop.nanoTime();
    health.ordered(order.runMillis());
    if (order.mode() == Mode.STOP && !stopped) {
      LOG.info(pipeline.timeSpent().describe());
    }
    // A run never goes back from its closing, so any other order after a stop is a stale one.
    stopped |= order.mode() == Mode.STOP;
    if (order.mode() == Mode.RUN && !stopped) {
      pacer.run(now, order.rate(), LEASE.toNanos());
    } else {
      pacer.pause(now);
    }
    pipeline.trickle().ordered(pacer.runs(now));
    if (order.mode() == Mode.SWEEP) {
      sweep.advance(streams.all(), pacer.commits());
    }
    if (order.heldBack()) {
      pacer.forgetStalls();
    }
    // Only a new order replaces a sealed stream: it may have been sealed because the run is over.
    EpochRange epochs = order.epochs();
    if (!stopped && epochs != null) {
      streams.replenish(StreamIds.freeIn(store, epochs, ring, book::busy));
    }
    tick();
  }

  @Override
  public void waitForReaders(boolean waits) {
    pacer.hold(waits || reads.isBehind(), loop.nanoTime());
  }

  @Override
  public Status status() {
    return new Status(
        isAble(),
        pacer.commits(),
        pipeline.acknowledged(),
        health.effort(),
        health.waits(),
        handIns.arePending() || streams.isClosing() || (stopped && !hasReadBack),
        stopped,
        streams.unrecordedCommit().stream().toList(),
        stopped || handIns.arePending() ? handIns.marks() : List.of(),
        slots.lacked(),
        streams.awaitAudit(),
        reads.notJudged(),
        reads.historyNeededAfter(),
        reads.leftOut().equals(ReadCounts.LeftOut.NONE) ? null : reads.leftOut(),
        stopped ? pipeline.timeSpent().holdup() : null);
  }

  public Acknowledgements acknowledgements() {
    return pipeline.acknowledgements();
  }

  /** Has the lines of {@link Tenths} written there from now on. */
  public void keepTenths(Consumer<String> where) {
    tenths = where;
  }

  private void writeTenths() {
    String lines = health.takeTenths();
    if (!lines.isEmpty()) {
      tenths.accept(lines);
    }
  }

  private boolean isAble() {
    return streams.hasOpenStream() && health.reachesStore();
  }

  private void tick() {
    health.awake();
    writeTenths();
    if (pacer.runs(loop.nanoTime()) && !pacer.isHeldForLong(loop.nanoTime()) && isAble()) {
      health.running();
    }
    if (stopped) {
      streams.retireAll();
    } else {
      probeStore();
    }
    pipeline.advance();
    streams.closeRetired();
    reads.tick(stopped && !streams.isClosing());
    hasReadBack |= stopped && !streams.isClosing() && !reads.isBusy();
  }

  /**
   * Finds out whether the store is within reach, when no round does. It reads the heartbeat, as the
   * leader does. A store that withholds only the accounts is then still tried, and given the
   * outage.
   */
  private void probeStore() {
    if (probing || health.storeSilentNanos() < PROBE_NANOS) {
      return;
    }
    probing = true;
    loop.when(
        store.readLatest(new long[] {Heartbeat.KEY}),
        (ignored, failure) -> {
          probing = false;
          if (failure == null) {
            health.storeAnswered();
          }
        });
  }
}
