package io.ledgerwatch.audit.copy;

import io.ledgerwatch.api.StoreException;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.Supplier;

/** Asks again until something has happened, on the caller's timer, for about two seconds. */
public record Waits(LongFunction<CompletableFuture<Void>> afterMillis) {
  private static final long PAUSE_MILLIS = 40;
  private static final int TRIES = 50;

  public static StoreException notYet(String why) {
    return new StoreException(StoreException.Kind.NOT_YET, why);
  }

  public static StoreException collected(String why) {
    return new StoreException(StoreException.Kind.COLLECTED, why);
  }

  public static boolean isCollected(Throwable failure) {
    return StoreException.of(failure).kind() == StoreException.Kind.COLLECTED;
  }

  /** Repeats an attempt while it fails with "not yet". The last such failure is passed on. */
  public <T> CompletableFuture<T> until(Supplier<CompletableFuture<T>> attempt) {
    return until(attempt, TRIES);
  }

  private <T> CompletableFuture<T> until(Supplier<CompletableFuture<T>> attempt, int tries) {
    return attempt
        .get()
        .exceptionallyCompose(
            failure ->
                tries > 1 && StoreException.of(failure).kind() == StoreException.Kind.NOT_YET
                    ? afterMillis.apply(PAUSE_MILLIS).thenCompose(on -> until(attempt, tries - 1))
                    : CompletableFuture.failedFuture(failure));
  }
}
