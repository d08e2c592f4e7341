package io.ledgerwatch.harness.log;

import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.EpochRange;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Streams;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * What is known outside the log of the streams that a worker may open.
 *
 * @param isUsed whether a stream has left a trace. It is asked only if the log may have gone back
 * @param busy those of a worker's streams of which this node may still hear or hand in replies
 */
public record StreamIds(
    EpochRange epochs,
    LongFunction<CompletableFuture<Boolean>> isUsed,
    IntFunction<Set<Long>> busy,
    Rings rings) {
  public static final StreamIds ANY =
      new StreamIds(
          EpochRange.ALL,
          stream -> CompletableFuture.completedFuture(false),
          worker -> Set.of(),
          (stream, next, commits) -> CompletableFuture.completedFuture(Optional.of(new long[0])));

  /** Reads the slots of a stream that rests. */
  public interface Rings {
    /**
     * What each slot has reached. It is empty if the store lacks one of these commits, or has a
     * slot that is damaged or is not below the next sequence number. The store or the log has then
     * gone back, and the slots are the evidence.
     */
    CompletableFuture<Optional<long[]>> reached(long stream, long next, List<Long> commits);
  }

  /** Those of some epochs that fit a store's slots, given the size of a ring. */
  public static StreamIds freeIn(
      Store store, EpochRange epochs, int slots, IntFunction<Set<Long>> busy) {
    LongFunction<CompletableFuture<LatestRows>> read =
        stream ->
            store.readLatest(
                LongStream.range(0, slots)
                    .map(slot -> Streams.slotKey(stream, slot, slots))
                    .toArray());
    return new StreamIds(
        epochs,
        stream ->
            read.apply(stream)
                .thenApply(
                    ring -> !IntStream.range(0, ring.size()).allMatch(ring.values()::isAbsent)),
        busy,
        (stream, next, commits) ->
            read.apply(stream)
                .thenApply(
                    ring ->
                        ring.size() == slots ? reached(ring, next, commits) : Optional.empty()));
  }

  private static Optional<long[]> reached(LatestRows ring, long next, List<Long> commits) {
    long[] reached = new long[ring.size()];
    for (int slot = 0; slot < reached.length; slot++) {
      Receipt held = Receipt.read(ring.values(), slot);
      reached[slot] = Receipt.reached(held);
      if (held == null
          ? !ring.values().isAbsent(slot)
          : held.sequence() >= next || reached[slot] > next) {
        return Optional.empty();
      }
    }
    return Optional.of(reached)
        .filter(all -> commits.stream().allMatch(one -> all[Streams.slot(one, all.length)] > one));
  }
}
