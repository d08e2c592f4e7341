package io.ledgerwatch.harness.log.writer;

import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.log.Testimony;
import io.ledgerwatch.harness.log.format.Codec;
import io.ledgerwatch.harness.log.format.Stint;
import io.ledgerwatch.harness.log.protocol.Epochs;
import io.ledgerwatch.harness.log.protocol.LogCalls;
import io.ledgerwatch.harness.log.protocol.Poll;
import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Loop;
import io.ledgerwatch.wire.Network;
import io.ledgerwatch.wire.Out;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Hands replies in to the log, for a worker or in its place. It is used on its loop. */
public record Courier(RunSpec spec, Network network, Loop loop) {
  private static final Duration AGAIN = Duration.ofMillis(250);

  /**
   * Completes once the stream is closed and two log nodes have the replies, unless it is cancelled.
   */
  public CompletableFuture<Void> handIn(Testimony testimony) {
    CompletableFuture<Void> done = new CompletableFuture<>();
    Out request = new Out().unsigned(testimony.stint()).unsigned(testimony.wholeBelow());
    int group = new Epochs(spec.logGroups().size()).group(Stint.streamOf(testimony.stint()));
    persist(spec.logGroups().get(group), Codec.writeTransfers(request, testimony.told()), done);
    return done;
  }

  private void persist(List<String> nodes, Out request, CompletableFuture<Void> done) {
    Poll.Question<Boolean> question =
        new Poll.Question<>(
            LogCalls.HAND_IN, request, LogCalls.WRITE_TIMEOUT, Duration.ZERO, In::flag);
    Predicate<Map<String, Boolean>> taken =
        answers -> Collections.frequency(answers.values(), true) >= 2;
    loop.when(
        new Poll(network, loop).ask(nodes, question, taken),
        (answers, never) -> {
          if (taken.test(answers)) {
            done.complete(null);
          } else if (!done.isCancelled()) {
            loop.schedule(AGAIN, () -> persist(nodes, request, done));
          }
        });
  }
}
