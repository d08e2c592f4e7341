package io.ledgerwatch.wire;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** One node's view of the others. Handlers and futures run on a network thread: never block it. */
public interface Network {
  /** The largest body of a call or a reply. */
  int MAX_BODY_BYTES = 64 << 20;

  /** This node's name. */
  String self();

  /**
   * Sends a request at most once. Requests to one peer that arrive do so in order, unless the
   * connection broke between them. The body must not change afterwards, but may be sent again. The
   * future fails with a {@link CallException}.
   */
  CompletableFuture<In> call(String peer, Method method, Out body, Duration timeout);

  /** Answers a method from now on. Until then its callers are told that it was not delivered. */
  void serve(Method method, Handler handler);

  /**
   * A new loop for work that never blocks and takes a few milliseconds at most. If the network has
   * one thread, the loop runs on that, so no message has to wake a second thread.
   */
  default ThreadLoop loop(String name) {
    return new ThreadLoop(name);
  }

  /** Answers calls. To send a typed error, fail with {@link CallException#refusal}. */
  interface Handler {
    CompletableFuture<Out> handle(String caller, In body);
  }
}
