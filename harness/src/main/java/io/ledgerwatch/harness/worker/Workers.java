package io.ledgerwatch.harness.worker;

import io.ledgerwatch.api.Store;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.log.IntentLog;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** The workers of one node: takes orders, keeps streams open, and moves their watermarks. */
public final class Workers implements Load {
  static final Duration TICK = Duration.ofMillis(100);

  private static final Duration WAITS_PERIOD = Duration.ofSeconds(1);
  private static final long PROBE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** Watermarks ride along with outcomes this often, and go by themselves less often. */
  private static final long RIDING_MARK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final long LONE_MARK_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** A stream with a doubt this old falls silent, so that an auditor takes it over. */
  private static final long GIVE_UP_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final Loop loop;
  private final Store store;
  private final IntentLog log;
  private final WorkerStreams streams;
  private final Pacer pacer;
  private final Vitals vitals;
  private final Doubts doubts;
  private final Pipeline pipeline;
  private boolean stopped;
  private long markedAt;
  private boolean probing;

  /** The workers open no stream before their first order. */
  public Workers(RunSpec spec, String node, Loop loop, Store store, IntentLog log) {
    this.loop = loop;
    this.store = store;
    this.log = log;
    markedAt = loop.nanoTime();
    streams = new WorkerStreams(spec, node, loop, log);
    pacer =
        new Pacer(spec.bank().accounts(), spec.workerNodes().size(), store.takesChains(), markedAt);
    vitals = new Vitals(loop);
    doubts = new Doubts(loop, new Fencer(spec, store, loop), pacer, vitals);
    pipeline =
        new Pipeline(
            spec, loop, store, streams, pacer, doubts, vitals, () -> markEvery(RIDING_MARK_NANOS));
    loop.every(TICK, this::tick);
    loop.every(WAITS_PERIOD, vitals::endPeriod);
  }

  @Override
  public void direct(Order order) {
    long now = loop.nanoTime();
    // A run never goes back from its closing, so any other order after a stop is a stale one.
    stopped |= order.mode() == Mode.STOP;
    pipeline.acknowledged(order.recentVersion());
    log.trim(order.verifiedThrough());
    if (order.mode() == Mode.RUN && !stopped) {
      pacer.run(now, order.rate(), LEASE.toNanos());
    } else {
      pacer.pause(now);
      markEvery(RIDING_MARK_NANOS);
    }
    // Only a new order replaces a sealed stream: it may have been sealed because the run is over.
    if (!stopped) {
      streams.replenish(pipeline::floor);
    }
    tick();
  }

  @Override
  public Status status() {
    return vitals.status(streams.hasOpenStream());
  }

  private void tick() {
    if (stopped) {
      streams.retireAll();
    } else {
      probeStore();
    }
    pipeline.advance();
    markEvery(LONE_MARK_NANOS);
    streams.closeRetired();
  }

  /** Finds out whether the store is within reach, when no round does. */
  private void probeStore() {
    if (probing || vitals.storeSilentNanos() < PROBE_NANOS) {
      return;
    }
    probing = true;
    loop.when(
        store.readLatest(new long[] {0}),
        (ignored, failure) -> {
          probing = false;
          if (failure == null) {
            vitals.storeAnswered();
          }
        });
  }

  private void markEvery(long periodNanos) {
    long now = loop.nanoTime();
    if (now - markedAt < periodNanos) {
      return;
    }
    markedAt = now;
    long floor = pipeline.floor();
    Map<WorkerStream, Doubts.Doubt> oldest = doubts.oldest();
    streams.forEach(
        stream -> {
          Doubts.Doubt doubt = oldest.get(stream);
          if (doubt == null) {
            stream.watermark(floor);
          } else if (now - doubt.drawnAt() < GIVE_UP_NANOS) {
            stream.watermark(Math.min(floor, doubt.floor()));
          }
        });
  }
}
