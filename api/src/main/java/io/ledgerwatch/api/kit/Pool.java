package io.ledgerwatch.api.kit;

import io.ledgerwatch.api.StoreException;
import java.time.Duration;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** Threads for blocking calls. A call that cannot start in time fails, and never starts. */
public final class Pool implements AutoCloseable {
  private static final int MAX_WAITING = 1 << 16;

  private final String name;
  private final long maxWaitNanos;
  private final ThreadPoolExecutor threads;

  public Pool(String name, int size, Duration maxWait) {
    this.name = name;
    maxWaitNanos = maxWait.toNanos();
    threads =
        new ThreadPoolExecutor(
            size,
            size,
            1,
            TimeUnit.MINUTES,
            new LinkedBlockingQueue<>(MAX_WAITING),
            task -> daemon(name, task));
    threads.allowCoreThreadTimeOut(true);
  }

  /**
   * Asks all members at once, and gives the answers by each member's index. One that fails with a
   * {@link StoreException} is left out; any other exception is thrown.
   */
  public static <M, A> SortedMap<Integer, A> askEach(List<M> members, Function<M, A> question) {
    List<CompletableFuture<A>> asked =
        members.stream()
            .map(
                member ->
                    CompletableFuture.supplyAsync(
                        () -> question.apply(member), task -> daemon("ask", task).start()))
            .toList();
    SortedMap<Integer, A> answers = new TreeMap<>();
    for (int i = 0; i < asked.size(); i++) {
      try {
        answers.put(i, asked.get(i).join());
      } catch (CompletionException e) {
        if (!(e.getCause() instanceof StoreException)) {
          throw e.getCause() instanceof RuntimeException own ? own : e;
        }
      }
    }
    return answers;
  }

  /** A thread that does not keep its process alive. */
  public static Thread daemon(String name, Runnable task) {
    Thread thread = new Thread(task, "store-" + name);
    thread.setDaemon(true);
    return thread;
  }

  /** The future fails only with a {@link StoreException}. */
  public <T> CompletableFuture<T> call(Callable<T> call) {
    CompletableFuture<T> result = new CompletableFuture<>();
    long queuedAt = System.nanoTime();
    try {
      threads.execute(
          () -> {
            try {
              if (threads.isShutdown() || System.nanoTime() - queuedAt > maxWaitNanos) {
                throw busy();
              }
              result.complete(call.call());
            } catch (Exception e) {
              result.completeExceptionally(StoreException.of(e));
            }
          });
    } catch (RejectedExecutionException e) {
      result.completeExceptionally(busy());
    }
    return result;
  }

  /** Like {@link #call}, with no result. */
  public CompletableFuture<Void> run(Task task) {
    return call(
        () -> {
          task.run();
          return null;
        });
  }

  /** Calls that are under way go on. */
  public synchronized void resize(int size) {
    threads.setMaximumPoolSize(Math.max(size, threads.getMaximumPoolSize()));
    threads.setCorePoolSize(size);
    threads.setMaximumPoolSize(size);
  }

  @Override
  public void close() {
    threads.shutdown();
  }

  private StoreException busy() {
    return new StoreException(StoreException.Kind.UNAVAILABLE, "no " + name + " thread is free");
  }

  /** A blocking call with no result. */
  public interface Task {
    void run() throws InterruptedException;
  }
}
