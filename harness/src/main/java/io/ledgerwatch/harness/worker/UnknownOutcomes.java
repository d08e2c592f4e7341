package io.ledgerwatch.harness.worker;

import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The transfers with no definite reply, until their slots settle them. Each holds a slot, so the
 * rings of slots bound their number.
 */
final class UnknownOutcomes {
  private static final int MAX_BATCH = 4096;
  private static final Duration FIRST_RETRY = Duration.ofMillis(10);
  private static final int MAX_DOUBLINGS = 5;

  /**
   * A stream with an outcome that is unknown for this long falls silent, so that an auditor takes
   * it over.
   */
  private static final long GIVE_UP_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** A transfer whose outcome is unknown. */
  record Unknown(WorkerStream stream, Transfer transfer, long drawnAt) {
    long sequence() {
      return transfer.sequence();
    }
  }

  private final Loop loop;
  private final Fencer fencer;
  private final SlotWatch slots;
  private final Pacer pacer;
  private final WorkerHealth health;
  private final List<Unknown> open = new ArrayList<>();
  private boolean busy;
  private int fruitlessTries;

  UnknownOutcomes(Loop loop, Fencer fencer, SlotWatch slots, Pacer pacer, WorkerHealth health) {
    this.loop = loop;
    this.fencer = fencer;
    this.slots = slots;
    this.pacer = pacer;
    this.health = health;
  }

  void add(Unknown unknown) {
    open.add(unknown);
    if (!busy) {
      busy = true;
      loop.execute(this::ask);
    }
  }

  boolean isAsking() {
    return busy;
  }

  /** How many were drawn at that moment or later. */
  long since(long nanos) {
    return open.stream().filter(unknown -> unknown.drawnAt() - nanos >= 0).count();
  }

  void markStuckStreams() {
    long now = loop.nanoTime();
    for (Unknown unknown : open) {
      if (now - unknown.drawnAt() >= GIVE_UP_NANOS) {
        unknown.stream().markStuck();
      }
    }
  }

  private void ask() {
    // Whoever sealed a stream settles it.
    open.removeIf(unknown -> unknown.stream().isSealed());
    busy = !open.isEmpty();
    if (!busy) {
      return;
    }
    Map<Transfer, Unknown> batch = new LinkedHashMap<>();
    open.stream().limit(MAX_BATCH).forEach(unknown -> batch.put(unknown.transfer(), unknown));
    loop.when(
        fencer.tryOnce(
            List.copyOf(batch.keySet()),
            (transfer, held) -> mayFence(Objects.requireNonNull(batch.get(transfer)), held)),
        (settled, failure) ->
            answered(List.copyOf(batch.values()), failure == null ? settled : Map.of()));
  }

  private boolean mayFence(Unknown unknown, @Nullable Receipt held) {
    WorkerStream stream = unknown.stream();
    return SlotWatch.keeps(held, stream.fenced(unknown.sequence()))
        && slots.shows(
            stream.slotKey(unknown.sequence()), held, stream.reached(unknown.sequence()));
  }

  private void answered(List<Unknown> batch, Map<Transfer, Transfer> settled) {
    open.subList(0, batch.size()).clear();
    int left = 0;
    for (Unknown unknown : batch) {
      Transfer settlement = settled.getOrDefault(unknown.transfer(), unknown.transfer());
      if (settlement.outcome() == Outcome.UNKNOWN) {
        open.add(unknown);
        left++;
      } else {
        resolve(unknown, settlement);
      }
    }
    batch.stream().map(Unknown::stream).distinct().forEach(WorkerStream::sync);
    fruitlessTries = left < batch.size() ? 0 : Math.min(fruitlessTries + 1, MAX_DOUBLINGS);
    loop.schedule(FIRST_RETRY.multipliedBy((1L << fruitlessTries) - 1), this::ask);
  }

  private void resolve(Unknown unknown, Transfer settlement) {
    unknown.stream()
        .settled(
            unknown.sequence(),
            settlement.outcome(),
            settlement.version(),
            fencer.fences(settlement.outcome()));
    health.waited(loop.nanoTime() - unknown.drawnAt(), 1);
    if (settlement.outcome() == Outcome.ABORTED) {
      pacer.abortedAfterAll();
    } else {
      health.settled(unknown.drawnAt());
    }
  }
}
