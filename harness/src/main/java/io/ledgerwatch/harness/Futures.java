package io.ledgerwatch.harness;

import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Ways to wait for futures. */
public final class Futures {
  private Futures() {}

  /** Every result, in order. It fails once all are done if any has failed. */
  public static <T> CompletableFuture<List<T>> all(List<CompletableFuture<T>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
        .thenApply(done -> futures.stream().map(CompletableFuture::join).toList());
  }

  /**
   * The result, on the loop, unless the store fails to give it in time. Any other failure is a
   * crash.
   */
  public static <T> CompletableFuture<Optional<T>> within(
      Loop loop, Duration limit, CompletableFuture<T> future) {
    CompletableFuture<Optional<T>> result = new CompletableFuture<>();
    loop.schedule(limit, () -> result.complete(Optional.empty()));
    loop.when(
        future,
        (value, failure) -> {
          if (failure != null
              && !(failure instanceof StoreException
                  || failure.getCause() instanceof StoreException)) {
            crashOn(failure);
          }
          result.complete(Optional.ofNullable(value));
        });
    return result;
  }

  /** The results that come in time, under their keys and in that order. */
  public static <K, T> CompletableFuture<Map<K, T>> some(
      Loop loop, Duration limit, List<K> keys, Function<K, CompletableFuture<T>> ask) {
    return all(keys.stream().map(key -> within(loop, limit, ask.apply(key))).toList())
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

  /** For a callback on a loop, whose future fails only through a bug. */
  public static void crashOn(@Nullable Throwable failure) {
    if (failure != null) {
      throw new IllegalStateException(failure);
    }
  }

  public static CompletableFuture<Void> after(Loop loop, Duration delay) {
    CompletableFuture<Void> due = new CompletableFuture<>();
    loop.schedule(delay, () -> due.complete(null));
    return due;
  }
}
