package io.ledgerwatch.mvstore;

import io.ledgerwatch.api.Longs;
import io.ledgerwatch.api.Values;
import io.ledgerwatch.wire.Columns;
import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Network;
import io.ledgerwatch.wire.Out;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Reads the newest rows of a shard from the first of its nodes that answers about as quickly as
 * most. Any copy will do, since a write that is based on a stale row is refused. Thread-safe.
 */
final class LatestReader {
  private static final Duration PATIENCE = Duration.ofMillis(500);

  private final Network network;
  private final SlowNodes slow = new SlowNodes();

  /** Nodes that failed, each with the latest call that tests whether it is back. */
  private final Map<String, CompletableFuture<?>> away = new ConcurrentHashMap<>();

  private volatile long lastStamp;

  /** For each node that is away, the version that it was last asked to have. */
  private final Map<String, Long> asked = new ConcurrentHashMap<>();

  /** The rows of one shard, with the version that their node had applied and its position. */
  record Latest(String node, long stamp, long position, Values values, Longs writtenAt) {
    static final Latest NONE = new Latest("", 0, 0, new Values(0), new Longs(0));
  }

  LatestReader(Network network) {
    this.network = network;
  }

  CompletableFuture<Latest> read(List<String> nodes, Out request) {
    String node = nodes.get(0);
    if (nodes.size() == 1) {
      return TableCalls.call(network, node, TableCalls.LATEST, request)
          .thenApply(in -> decode(node, in));
    }
    List<String> others = nodes.subList(1, nodes.size());
    long sentAt = System.nanoTime();
    if (away.computeIfPresent(node, this::probe) != null || slow.isRelieved(node, sentAt)) {
      return read(others, request);
    }
    CompletableFuture<Latest> reply =
        network.call(node, TableCalls.LATEST, request, PATIENCE).thenApply(in -> decode(node, in));
    reply.thenRun(() -> slow.answered(node, sentAt, System.nanoTime()));
    return reply.exceptionallyCompose(
        failure -> {
          away.put(node, reply);
          return read(others, request);
        });
  }

  private Latest decode(String node, In reply) {
    Latest latest =
        new Latest(
            node, reply.unsigned(), reply.unsigned(), Columns.values(reply), Columns.longs(reply));
    lastStamp = latest.stamp;
    return latest;
  }

  /**
   * The call to wait for now, or null if the last one was answered. A node is back only when it has
   * the version that its stand-in had: until then, writes based on its rows would be refused. A
   * stand-in that has stopped is no measure, as it may hold a history that the store has lost.
   */
  private @Nullable CompletableFuture<?> probe(String node, CompletableFuture<?> last) {
    if (last.isCompletedExceptionally()) {
      long stamp = lastStamp;
      long wanted = Long.valueOf(stamp).equals(asked.put(node, stamp)) ? 0 : stamp;
      return network
          .call(node, TableCalls.NEWEST, new Out().unsigned(wanted), PATIENCE)
          .thenAccept(
              reply -> {
                reply.unsigned(); // the branch
                TableCalls.newest(node, reply, wanted);
              });
    }
    return last.isDone() ? null : last;
  }
}
