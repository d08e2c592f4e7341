package io.ledgerwatch.harness.log.protocol;

import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Loop;
import io.ledgerwatch.wire.Method;
import io.ledgerwatch.wire.Network;
import io.ledgerwatch.wire.Out;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Asks several nodes the same thing, and stops waiting when their answers are enough or the rest
 * are known to be silent.
 */
public final class Poll {
  /** How long a poll waits for nodes that gave no answer last time, in case they are back. */
  private static final Duration SILENT_GRACE = Duration.ofMillis(100);

  private static final int MOST_STRETCH = 4;
  private static final long QUICK_NANOS = LogCalls.READ_TIMEOUT.toNanos() / 2;

  private final Set<String> silent = new HashSet<>();

  /** For each node that has been late, how many times the timeout it gets. */
  private final Map<String, Integer> stretches = new HashMap<>();

  private final Network network;
  private final Loop loop;

  public Poll(Network network, Loop loop) {
    this.network = network;
    this.loop = loop;
  }

  /**
   * A call, and how to read its reply.
   *
   * @param grace how long the other nodes still get once the answers are enough
   */
  public record Question<T>(
      Method method, Out body, Duration timeout, Duration grace, Function<In, T> reader) {}

  /** The results of futures that do not fail, in order. */
  public static <T> CompletableFuture<List<T>> all(List<CompletableFuture<T>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture[]::new))
        .thenApply(done -> futures.stream().map(CompletableFuture::join).toList());
  }

  /** Gives the answers by node, in the order that they came, on the loop. It never fails. */
  public <T> CompletableFuture<Map<String, T>> ask(
      Collection<String> nodes, Question<T> question, Predicate<Map<String, T>> enough) {
    CompletableFuture<Map<String, T>> result = new CompletableFuture<>();
    Map<String, T> answers = new LinkedHashMap<>();
    Set<String> waiting = new HashSet<>(nodes);
    Runnable finish = () -> result.complete(new LinkedHashMap<>(answers));
    if (nodes.isEmpty()) {
      finish.run();
    } else if (silent.containsAll(waiting)) {
      loop.schedule(SILENT_GRACE, finish);
    }
    for (String node : nodes) {
      int stretch = stretches.getOrDefault(node, 1);
      long askedAt = loop.nanoTime();
      loop.when(
          network.call(
              node, question.method(), question.body(), question.timeout().multipliedBy(stretch)),
          (reply, failure) -> {
            if (failure == null) {
              silent.remove(node);
            } else {
              silent.add(node);
            }
            if (loop.nanoTime() - askedAt < QUICK_NANOS) {
              stretches.remove(node);
            } else if (failure != null) {
              stretches.put(node, Math.min(MOST_STRETCH, 2 * stretch));
            }
            if (result.isDone()) {
              return;
            }
            waiting.remove(node);
            if (failure == null) {
              answers.put(node, question.reader().apply(reply));
            }
            if (waiting.isEmpty()) {
              finish.run();
            } else if (enough.test(answers)) {
              loop.schedule(question.grace(), finish);
            } else if (silent.containsAll(waiting)) {
              loop.schedule(SILENT_GRACE, finish);
            }
          });
    }
    return result;
  }
}
