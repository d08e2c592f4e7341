package io.ledgerwatch.sql;

import io.ledgerwatch.api.kit.Pool;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A question that many callers ask of one server. Those who come before it is sent share its
 * answer, so a slow server builds up no queue, and no answer is older than its caller's call.
 */
public final class SharedQuestion<T> {
  private final Pool threads;
  private final Callable<T> question;
  private @Nullable CompletableFuture<T> unsent;

  public SharedQuestion(Pool threads, Callable<T> question) {
    this.threads = threads;
    this.question = question;
  }

  public synchronized CompletableFuture<T> ask() {
    if (unsent == null || unsent.isDone()) {
      unsent = threads.call(this::send);
    }
    return unsent.copy();
  }

  private T send() throws Exception {
    synchronized (this) {
      unsent = null;
    }
    return question.call();
  }
}
