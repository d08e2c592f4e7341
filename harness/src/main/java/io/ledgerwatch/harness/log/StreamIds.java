package io.ledgerwatch.harness.log;

import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.EpochRange;
import io.ledgerwatch.audit.Streams;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * What is known outside the log of the ids that a new stream may have.
 *
 * @param isUsed whether a stream has left a trace. It is asked only if the log may have gone back
 */
public record StreamIds(EpochRange epochs, LongFunction<CompletableFuture<Boolean>> isUsed) {
  public static final StreamIds ANY =
      new StreamIds(EpochRange.ALL, stream -> CompletableFuture.completedFuture(false));

  /** Those of some epochs that have no slot in a store, given the size of a ring. */
  public static StreamIds freeIn(Store store, EpochRange epochs, int slots) {
    return new StreamIds(
        epochs,
        stream ->
            store
                .readLatest(
                    LongStream.range(0, slots)
                        .map(slot -> Streams.slotKey(stream, slot, slots))
                        .toArray())
                .thenApply(
                    ring -> !IntStream.range(0, ring.size()).allMatch(ring.values()::isAbsent)));
  }
}
