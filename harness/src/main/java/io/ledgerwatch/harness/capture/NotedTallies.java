package io.ledgerwatch.harness.capture;

import io.ledgerwatch.harness.facts.Facts;
import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Loop;
import io.ledgerwatch.wire.Method;
import io.ledgerwatch.wire.Network;
import io.ledgerwatch.wire.Out;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Sends what a reader has noted with each of its tallies. A read can tally as sound and still give
 * a reason against a pass, and its node may die before the next beat.
 */
public final class NotedTallies implements Network {
  private final Network network;
  private final Loop loop;
  private final Function<String, Facts> notesFor;
  private final Consumer<Facts> learn;

  /** Calls both functions on the loop. Notes are learned before the tally that brought them. */
  public NotedTallies(
      Network network, Loop loop, Function<String, Facts> notesFor, Consumer<Facts> learn) {
    this.network = network;
    this.loop = loop;
    this.notesFor = notesFor;
    this.learn = learn;
  }

  @Override
  public String self() {
    return network.self();
  }

  @Override
  public CompletableFuture<In> call(String peer, Method method, Out body, Duration timeout) {
    CompletableFuture<In> reply = network.call(peer, method, body, timeout);
    return method.equals(CaptureCalls.TALLY) ? reply.thenApply(this::hear) : reply;
  }

  @Override
  public void serve(Method method, Handler handler) {
    network.serve(
        method,
        method.equals(CaptureCalls.TALLY)
            ? (caller, body) ->
                handler.handle(caller, body).thenApplyAsync(tally -> tell(caller, tally), loop)
            : handler);
  }

  /** What the reading noted was handed to the loop before this. */
  private Out tell(String caller, Out tally) {
    Facts notes = notesFor.apply(caller);
    boolean any = !notes.equals(Facts.NONE);
    Out out = new Out(tally.size() + 1).flag(any);
    return (any ? out.json(notes) : out).raw(tally.array(), 0, tally.size());
  }

  private In hear(In reply) {
    if (reply.flag()) {
      Facts notes = reply.json(Facts.class);
      loop.execute(() -> learn.accept(notes));
    }
    return reply;
  }
}
