package io.ledgerwatch.harness;

import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Waits for answers of a store that may be silent, without taking a slow one for silent. A limit is
 * what a question takes on a quick network. It grows with the round trips that are measured, and
 * after an answer that came too late. Used on one loop.
 */
public final class Patience {
  /** A question is a few calls, one after another. */
  private static final int TRIPS = 4;

  private static final long LONGEST_TRIP_NANOS = Duration.ofSeconds(3).toNanos();
  private static final int TRIPS_KEPT = 6;
  private static final int MOST_STRETCH = 4;
  private static final long MEMORY_NANOS = Duration.ofSeconds(30).toNanos();

  private record Late(long tookNanos, long at) {}

  private final Map<String, Long> trips = new HashMap<>();

  /** The quicker of the last two, as one may have waited out an absence. */
  private final Map<String, Long> steadyTrips = new HashMap<>();

  /** Each copy's last few round trips, the latest first. */
  private final Map<String, List<Long>> recentTrips = new HashMap<>();

  /** By its limit, the last answer that was not waited for. */
  private final Map<Duration, Late> late = new HashMap<>();

  /** Takes how long a copy has just needed to answer the least of questions. */
  public void roundTrip(String copy, long nanos) {
    Long before = trips.put(copy, Math.min(nanos, LONGEST_TRIP_NANOS));
    steadyTrips.put(copy, before == null ? 0 : Math.min(before, nanos));
    if (nanos > 0) {
      Stream<Long> earlier = recentTrips.getOrDefault(copy, List.of()).stream();
      recentTrips.put(copy, Stream.concat(Stream.of(nanos), earlier).limit(TRIPS_KEPT).toList());
    }
  }

  /**
   * The whole tenths of a second that the links to a copy add to each answer. Busy auditors delay
   * every copy alike, and not every answer. So this is the time by which the copy answers later
   * than the nearest, or else the time that even the quickest of its last few answers took.
   */
  public int tenthsAway(String copy) {
    long nearest = steadyTrips.values().stream().mapToLong(nanos -> nanos).min().orElse(0);
    List<Long> recent = recentTrips.getOrDefault(copy, List.of());
    long quickest = recent.size() < TRIPS_KEPT ? 0 : Collections.min(recent);
    long later = steadyTrips.getOrDefault(copy, nearest) - nearest;
    return (int) (Duration.ofNanos(Math.max(later, quickest)).toMillis() / 100);
  }

  /**
   * The result, on the loop, unless the store fails to give it in time. Any other failure is a
   * crash.
   */
  public <T> CompletableFuture<Optional<T>> within(
      Loop loop, Duration limit, CompletableFuture<T> future) {
    CompletableFuture<Optional<T>> result = new CompletableFuture<>();
    long askedAt = loop.nanoTime();
    loop.schedule(allowed(limit, askedAt), () -> result.complete(Optional.empty()));
    loop.when(
        future,
        (value, failure) -> {
          if (failure != null
              && !(failure instanceof StoreException
                  || failure.getCause() instanceof StoreException)) {
            Futures.crashOn(failure);
          }
          if (!result.complete(Optional.ofNullable(value)) && failure == null) {
            late.put(limit, new Late(loop.nanoTime() - askedAt, loop.nanoTime()));
          }
        });
    return result;
  }

  /** The results that come in time, under their keys and in that order. */
  public <K, T> CompletableFuture<Map<K, T>> some(
      Loop loop, Duration limit, List<K> keys, Function<K, CompletableFuture<T>> ask) {
    return Futures.all(keys.stream().map(key -> within(loop, limit, ask.apply(key))).toList())
        .thenApply(
            answers -> {
              Map<K, T> found = new LinkedHashMap<>();
              for (int i = 0; i < keys.size(); i++) {
                K key = keys.get(i);
                answers.get(i).ifPresent(answer -> found.put(key, answer));
              }
              return found;
            });
  }

  private Duration allowed(Duration limit, long now) {
    long trip = trips.values().stream().mapToLong(nanos -> nanos).max().orElse(0);
    Late last = late.get(limit);
    long needed = last == null || now - last.at > MEMORY_NANOS ? 0 : 2 * last.tookNanos;
    long usual = limit.toNanos() + TRIPS * trip;
    return Duration.ofNanos(Math.max(usual, Math.min(needed, MOST_STRETCH * usual)));
  }
}
