package io.ledgerwatch.harness.capture;

import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Method;
import io.ledgerwatch.wire.Network;
import io.ledgerwatch.wire.Out;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends a reader's reason against a pass with each of its tallies. A read can tally as sound and
 * still give such a reason, which the next beat would bring too late after the last tally.
 */
public final class ObjectingNetwork implements Network {
  private static final Set<Method> TALLIES = Set.of(CaptureCalls.TALLY, CaptureCalls.KEPT);

  private final Network network;
  private final Consumer<Reason> learn;
  private volatile @Nullable Reason objection;

  /** {@code learn} gets this node's reasons, and another's before the tally that brought it. */
  public ObjectingNetwork(Network network, Consumer<Reason> learn) {
    this.network = network;
    this.learn = learn;
  }

  public void object(Reason reason) {
    objection = reason;
    learn.accept(reason);
  }

  @Override
  public String self() {
    return network.self();
  }

  @Override
  public CompletableFuture<In> call(String peer, Method method, Out body, Duration timeout) {
    CompletableFuture<In> reply = network.call(peer, method, body, timeout);
    return TALLIES.contains(method) ? reply.thenApply(this::hear) : reply;
  }

  @Override
  public void serve(Method method, Handler handler) {
    network.serve(
        method,
        TALLIES.contains(method)
            ? (caller, body) -> handler.handle(caller, body).thenApply(this::tell)
            : handler);
  }

  private Out tell(Out tallies) {
    Reason reason = objection;
    Out out = new Out(tallies.size() + 1).flag(reason != null);
    return (reason == null ? out : out.json(reason)).raw(tallies.array(), 0, tallies.size());
  }

  private In hear(In reply) {
    if (reply.flag()) {
      learn.accept(reply.json(Reason.class));
    }
    return reply;
  }
}
