package io.ledgerwatch.harness.log.reader;

import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.log.protocol.LogCalls;
import io.ledgerwatch.wire.Loop;
import io.ledgerwatch.wire.Network;
import io.ledgerwatch.wire.Out;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Waits, at the end of a run that keeps its log, until the log nodes have filled their archives.
 */
public final class ArchiveWait {
  private static final Duration TICK = Duration.ofMillis(250);

  /** Outlasts a node's call to a peer that does not answer. */
  private static final Duration PATIENCE = LogCalls.SEGMENT_TIMEOUT.multipliedBy(2);

  private final Network network;
  private final Loop loop;
  private final Map<String, Boolean> filled = new TreeMap<>();
  private final CompletableFuture<List<String>> unfilled = new CompletableFuture<>();
  private final List<String> nodes;

  private ArchiveWait(RunSpec spec, Network network, Loop loop) {
    this.network = network;
    this.loop = loop;
    nodes = spec.logGroups().stream().flatMap(List::stream).toList();
  }

  /** Completes with the nodes that are down, or whose archives have stopped short. */
  public static CompletableFuture<List<String>> start(RunSpec spec, Network network, Loop loop) {
    ArchiveWait wait = new ArchiveWait(spec, network, loop);
    loop.execute(() -> wait.nodes.forEach(node -> wait.ask(node, -1, loop.nanoTime())));
    return wait.unfilled;
  }

  private void ask(String node, long segmentsRead, long since) {
    loop.when(
        network.call(node, LogCalls.ARCHIVED, new Out(), LogCalls.SEGMENT_TIMEOUT),
        (reply, failure) -> {
          if (failure != null || reply.flag()) {
            end(node, failure == null);
            return;
          }
          long read = reply.unsigned();
          long movedAt = read == segmentsRead ? since : loop.nanoTime();
          if (loop.nanoTime() - movedAt > PATIENCE.toNanos()) {
            end(node, false);
          } else {
            loop.schedule(TICK, () -> ask(node, read, movedAt));
          }
        });
  }

  private void end(String node, boolean isFilled) {
    filled.put(node, isFilled);
    if (filled.size() == nodes.size()) {
      unfilled.complete(nodes.stream().filter(one -> !filled.getOrDefault(one, false)).toList());
    }
  }
}
