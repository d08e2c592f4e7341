package io.ledgerwatch.cli.fault;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * One wait for the store to reach some state, and then to acknowledge transfers. It never blocks
 * the one thread that uses it.
 */
final class StoreStateWait {
  private static final long BETWEEN_QUESTIONS_MILLIS = 250;

  private final Supplier<Optional<String>> question;
  private final Executor later;
  private CompletableFuture<Optional<String>> answer;
  private Optional<String> lack = Optional.empty();
  private long reachedMillis = Long.MAX_VALUE;

  /** The question may block, and gives what is still lacking. */
  StoreStateWait(Supplier<Optional<String>> question, Executor threads) {
    this.question = question;
    later =
        CompletableFuture.delayedExecutor(BETWEEN_QUESTIONS_MILLIS, TimeUnit.MILLISECONDS, threads);
    answer = ask(threads);
  }

  /**
   * Whether the wait is over.
   *
   * @param committedMillis a transfer that was sent no earlier than this has been acknowledged
   */
  boolean isOver(long nowMillis, long committedMillis) {
    if (reachedMillis == Long.MAX_VALUE && answer.isDone()) {
      lack = answer.join();
      if (lack.isPresent()) {
        answer = ask(later);
      } else {
        reachedMillis = nowMillis;
        lack = Optional.of("no transfer was acknowledged");
      }
    }
    return committedMillis > reachedMillis;
  }

  /** What it still waits for; nothing until the store has been asked once. */
  Optional<String> lack() {
    return lack;
  }

  private CompletableFuture<Optional<String>> ask(Executor executor) {
    return CompletableFuture.supplyAsync(question, executor)
        .exceptionally(
            failure -> Optional.of("the store could not be asked (" + failure.getMessage() + ")"));
  }
}
