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

  /** A stream with a doubt this old falls silent, so that an auditor takes it over. */
  private static final long GIVE_UP_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** A transfer whose outcome is unknown. */
  record Doubt(WorkerStream stream, Transfer transfer, long drawnAt) {
    long sequence() {
      return transfer.sequence();
    }
  }

  private final Loop loop;
  private final Fencer fencer;
  private final SlotWatch slots;
  private final Pacer pacer;
  private final WorkerStatus vitals;
  private final List<Doubt> open = new ArrayList<>();
  private boolean busy;
  private int fruitlessTries;

  UnknownOutcomes(Loop loop, Fencer fencer, SlotWatch slots, Pacer pacer, WorkerStatus vitals) {
    this.loop = loop;
    this.fencer = fencer;
    this.slots = slots;
    this.pacer = pacer;
    this.vitals = vitals;
  }

  void add(Doubt doubt) {
    open.add(doubt);
    if (!busy) {
      busy = true;
      loop.execute(this::ask);
    }
  }

  void markStuckStreams() {
    long now = loop.nanoTime();
    for (Doubt doubt : open) {
      if (now - doubt.drawnAt() >= GIVE_UP_NANOS) {
        doubt.stream().markStuck();
      }
    }
  }

  private void ask() {
    // Whoever sealed a stream settles it.
    open.removeIf(doubt -> doubt.stream().isSealed());
    busy = !open.isEmpty();
    if (!busy) {
      return;
    }
    Map<Transfer, Doubt> batch = new LinkedHashMap<>();
    open.stream().limit(MAX_BATCH).forEach(doubt -> batch.put(doubt.transfer(), doubt));
    loop.when(
        fencer.tryOnce(
            List.copyOf(batch.keySet()),
            (transfer, held) -> mayFence(Objects.requireNonNull(batch.get(transfer)), held)),
        (settled, failure) ->
            answered(List.copyOf(batch.values()), failure == null ? settled : Map.of()));
  }

  private boolean mayFence(Doubt doubt, @Nullable Receipt held) {
    WorkerStream stream = doubt.stream();
    return slots.shows(stream.slotKey(doubt.sequence()), held, stream.reached(doubt.sequence()));
  }

  private void answered(List<Doubt> batch, Map<Transfer, Transfer> settled) {
    open.subList(0, batch.size()).clear();
    int left = 0;
    for (Doubt doubt : batch) {
      Transfer settlement = settled.getOrDefault(doubt.transfer(), doubt.transfer());
      if (settlement.outcome() == Outcome.UNKNOWN) {
        open.add(doubt);
        left++;
      } else {
        resolve(doubt, settlement);
      }
    }
    batch.stream().map(Doubt::stream).distinct().forEach(WorkerStream::sync);
    fruitlessTries = left < batch.size() ? 0 : Math.min(fruitlessTries + 1, MAX_DOUBLINGS);
    loop.schedule(FIRST_RETRY.multipliedBy((1L << fruitlessTries) - 1), this::ask);
  }

  private void resolve(Doubt doubt, Transfer settlement) {
    doubt.stream().settled(doubt.sequence(), settlement.outcome(), settlement.version());
    vitals.waited(loop.nanoTime() - doubt.drawnAt(), 1);
    if (settlement.outcome() == Outcome.ABORTED) {
      pacer.abortedAfterAll();
    }
  }
}
