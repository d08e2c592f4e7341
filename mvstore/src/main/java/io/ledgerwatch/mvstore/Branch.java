package io.ledgerwatch.mvstore;

import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Method;
import io.ledgerwatch.wire.Network;
import io.ledgerwatch.wire.Out;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Keeps an answer that takes several calls to one history. Every reply starts with how often its
 * node has gone back, and a reply that differs from the first fails. Thread-safe.
 */
public final class Branch {
  private static final long UNKNOWN = -1;

  private final AtomicLong first = new AtomicLong(UNKNOWN);

  CompletableFuture<In> call(Network network, String node, Method method, Out body) {
    return TableCalls.call(network, node, method, body).thenApply(this::check);
  }

  private In check(In reply) {
    long branch = reply.unsigned();
    first.compareAndSet(UNKNOWN, branch);
    if (first.get() != branch) {
      throw TableService.unavailable("the copy changed its history during the read");
    }
    return reply;
  }
}
