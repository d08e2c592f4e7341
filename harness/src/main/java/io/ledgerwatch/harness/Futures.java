package io.ledgerwatch.harness;

import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Ways to wait for futures. */
public final class Futures {
  private Futures() {}

  /** Every result, in order. It fails once all are done if any has failed. */
  public static <T> CompletableFuture<List<T>> all(List<CompletableFuture<T>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
        .thenApply(done -> futures.stream().map(CompletableFuture::join).toList());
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
