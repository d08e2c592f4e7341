package io.ledgerwatch.audit.copy;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.audit.Hash;
import java.util.Comparator;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;

/** Seeded time, in milliseconds, on the test's own thread. */
public final class Clock {
  public final Random random;
  public long now;

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::at).thenComparingLong(Event::order));
  private long order;

  private record Event(long at, long order, Runnable task) {}

  Clock(long seed) {
    random = new Random(Hash.key(seed));
  }

  public void after(long millis, Runnable task) {
    events.add(new Event(now + millis, order++, task));
  }

  public void every(long millis, Runnable task) {
    after(
        millis,
        () -> {
          task.run();
          every(millis, task);
        });
  }

  public CompletableFuture<Void> timer(long millis) {
    CompletableFuture<Void> done = new CompletableFuture<>();
    after(millis, () -> done.complete(null));
    return done;
  }

  /** An answer after a short round trip. */
  <T> CompletableFuture<T> call(Supplier<T> answer) {
    return timer(random.nextInt(3)).thenApply(due -> answer.get());
  }

  public <T> T await(CompletableFuture<T> future) {
    long deadline = now + 10_000;
    while (!future.isDone()) {
      assertThat(now).as("a call ends within seconds").isLessThan(deadline);
      Event next = events.remove();
      now = next.at();
      next.task().run();
    }
    return future.join();
  }

  public void pass(long millis) {
    await(timer(millis));
  }

  /** Asks again while the answer is "not yet", as the audit does. Empty if it stays so for 20 s. */
  public <T> Optional<T> ask(Supplier<CompletableFuture<T>> call) {
    for (long deadline = now + 20_000; now < deadline; pass(100)) {
      try {
        return Optional.ofNullable(await(call.get()));
      } catch (CompletionException e) {
        if (StoreException.of(e).kind() != StoreException.Kind.NOT_YET) {
          throw e;
        }
      }
    }
    return Optional.empty();
  }
}
