package io.ledgerwatch.wire;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One thread and its clock. Protocol code keeps all its state on a loop and takes time from it
 * alone, so a simulation can run the same code on a seeded schedule.
 */
public interface Loop extends Executor {
  /** A monotonic clock. Its readings mean nothing on another node. */
  long nanoTime();

  void schedule(Duration delay, Runnable task);

  /** Notes that the running task has looked at one more item, for which a simulation charges. */
  default void visited() {}

  /** Runs a task now, and again a period after each run. */
  default void every(Duration period, Runnable task) {
    execute(
        () -> {
          task.run();
          schedule(period, () -> every(period, task));
        });
  }

  /**
   * Runs a callback on this loop when a future completes, with the value or with the failure. A
   * callback that throws is a crash, not a future that nobody looks at.
   */
  default <T> void when(CompletableFuture<T> future, BiConsumer<T, @Nullable Throwable> callback) {
    future.whenComplete((value, failure) -> execute(() -> callback.accept(value, failure)));
  }

  /** Starts asynchronous work on this loop, from any thread. */
  default <T> CompletableFuture<T> submit(Supplier<CompletableFuture<T>> work) {
    return CompletableFuture.supplyAsync(work, this).thenCompose(result -> result);
  }
}
