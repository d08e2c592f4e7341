package io.ledgerwatch.mvstore;

import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Method;
import io.ledgerwatch.wire.Network;
import io.ledgerwatch.wire.Out;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Hands every call to the one node that serves. */
record DirectNetwork(Map<Method, Network.Handler> handlers) implements Network {
  @Override
  public String self() {
    return "follower-1";
  }

  @Override
  public CompletableFuture<In> call(String peer, Method method, Out body, Duration timeout) {
    return handlers.get(method).handle("auditor-1", body.toIn()).thenApply(Out::toIn);
  }

  @Override
  public void serve(Method method, Handler handler) {
    handlers.put(method, handler);
  }
}
