package io.ledgerwatch.refstore.commit;

import io.ledgerwatch.wire.CallException;
import io.ledgerwatch.wire.CallException.Kind;
import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Method;
import io.ledgerwatch.wire.Network;
import io.ledgerwatch.wire.Out;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Sends calls to one willing node out of several, such as the leader of the commit nodes. A request
 * is sent again only when it is certain that no node has acted on it. Thread-safe.
 */
public final class Router {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);
  private static final long PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(2500);

  /** A node that is silent for this long may have been replaced unseen. */
  private static final long SUSPICIOUS_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private static final Executor LATER =
      CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS, Runnable::run);

  private final Network network;
  private final List<String> candidates;
  private final boolean prefersFirst;
  private final Set<Call> unanswered = new HashSet<>();
  private @Nullable String target;
  private CompletableFuture<String> found = new CompletableFuture<>();
  private long heardAt;
  private long wantedAt;
  private boolean watching;

  private record Call(String node, CompletableFuture<In> reply) {}

  /** Starts with the first candidate, and on trouble turns to whichever is first to be ready. */
  public Router(Network network, List<String> candidates) {
    this(network, candidates, false);
  }

  /**
   * The same among nodes that are all willing. It returns to the first once that is ready, or else
   * every caller would stay with whichever node was quickest to start.
   */
  public static Router preferringFirst(Network network, List<String> candidates) {
    return new Router(network, candidates, true);
  }

  private Router(Network network, List<String> candidates, boolean prefersFirst) {
    this.network = network;
    this.prefersFirst = prefersFirst;
    this.candidates = candidates;
    this.target = candidates.get(0);
  }

  /** Fails as not delivered if no node takes the request within a few seconds. */
  public CompletableFuture<In> call(Method method, Out body) {
    return attempt(method, body, System.nanoTime() + PATIENCE_NANOS);
  }

  private CompletableFuture<In> attempt(Method method, Out body, long deadline) {
    long left = deadline - System.nanoTime();
    return (left <= 0 ? CompletableFuture.<String>completedFuture(null) : target(left))
        .thenCompose(
            node -> {
              if (node == null) {
                String why = method.name() + ": none of " + candidates + " took it";
                throw new CallException(Kind.NOT_DELIVERED, 0, why);
              }
              return send(node, method, body, deadline);
            });
  }

  private CompletableFuture<In> send(String node, Method method, Out body, long deadline) {
    Call call = new Call(node, network.call(node, method, body, CALL_TIMEOUT).copy());
    sent(call);
    return call.reply
        .whenComplete((reply, failure) -> ended(call, failure))
        .exceptionallyCompose(
            failure ->
                untouched(failure)
                    ? CompletableFuture.runAsync(() -> {}, LATER)
                        .thenCompose(waited -> attempt(method, body, deadline))
                    : CompletableFuture.failedFuture(failure));
  }

  private static boolean untouched(Throwable failure) {
    CallException cause = CallException.of(failure);
    return cause.kind() == Kind.NOT_DELIVERED
        || cause.isRefusal(CommitCalls.NOT_LEADER)
        || cause.isRefusal(CommitCalls.BUSY);
  }

  /** The node to call, or null if none is found in time. */
  private synchronized CompletableFuture<String> target(long patienceNanos) {
    wantedAt = System.nanoTime();
    if (!watching) {
      watching = true;
      LATER.execute(this::watch);
    }
    return target != null
        ? CompletableFuture.completedFuture(target)
        : found.copy().completeOnTimeout(null, patienceNanos, TimeUnit.NANOSECONDS);
  }

  private synchronized void sent(Call call) {
    if (unanswered.isEmpty()) {
      heardAt = System.nanoTime();
    }
    unanswered.add(call);
  }

  private synchronized void ended(Call call, @Nullable Throwable failure) {
    unanswered.remove(call);
    if (call.node.equals(target)) {
      if (failure == null) {
        heardAt = System.nanoTime();
      } else if (untouched(failure)) {
        target = null;
      }
    }
  }

  /** Runs while there are callers. A silent target gets one chance before the others are asked. */
  private void watch() {
    suspects().forEach(this::probe);
    if (prefersFirst && isWithAnother()) {
      askReady(candidates.get(0)).thenRun(this::returnToFirst);
    }
  }

  private synchronized boolean isWithAnother() {
    return target != null && !target.equals(candidates.get(0));
  }

  /** The calls that are open at the other node go on, since nothing is wrong with it. */
  private synchronized void returnToFirst() {
    if (isWithAnother()) {
      target = candidates.get(0);
      heardAt = System.nanoTime();
    }
  }

  /** Without a target callers wait, which spares them an unknown outcome. */
  private synchronized List<String> suspects() {
    long now = System.nanoTime();
    watching = !unanswered.isEmpty() || now - wantedAt < PATIENCE_NANOS;
    if (!watching) {
      return List.of();
    }
    LATER.execute(this::watch);
    String current = target;
    if (current == null) {
      return candidates;
    }
    if (unanswered.isEmpty() || now - heardAt < SUSPICIOUS_NANOS) {
      return List.of();
    }
    target = null;
    return List.of(current);
  }

  private void probe(String node) {
    askReady(node).thenRun(() -> turnTo(node));
  }

  private CompletableFuture<In> askReady(String node) {
    return network.call(node, CommitCalls.READY, new Out(0), PROBE_TIMEOUT);
  }

  private void turnTo(String node) {
    CompletableFuture<String> waiting;
    List<Call> stranded;
    synchronized (this) {
      if (target != null) {
        return;
      }
      target = node;
      heardAt = System.nanoTime();
      waiting = found;
      found = new CompletableFuture<>();
      stranded = unanswered.stream().filter(call -> !call.node.equals(node)).toList();
    }
    // Their callers would learn no more by waiting for the timeout, and can now settle them.
    for (Call call : stranded) {
      call.reply.completeExceptionally(
          new CallException(Kind.NO_REPLY, 0, call.node + " was replaced by " + node));
    }
    waiting.complete(node);
  }
}
