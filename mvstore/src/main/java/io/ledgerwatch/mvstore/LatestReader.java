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
 * Reads the newest rows of a shard from the first of its nodes that answers. Any copy will do,
 * since a write that is based on a stale row is refused. Thread-safe.
 */
final class LatestReader {
  private static final Duration PATIENCE = Duration.ofMillis(500);

  private final Network network;

  /** Nodes that failed, each with the latest call that tests whether it is back. */
  private final Map<String, CompletableFuture<?>> away = new ConcurrentHashMap<>();

  private volatile long lastStamp;

  /** The rows of one shard, and the version that their node had applied. */
  record Latest(long stamp, Values values, Longs writtenAt) {
    static final Latest NONE = new Latest(0, new Values(0), new Longs(0));
  }

  LatestReader(Network network) {
    this.network = network;
  }

  CompletableFuture<Latest> read(List<String> nodes, Out request) {
    String node = nodes.get(0);
    if (nodes.size() == 1) {
      return TableCalls.call(network, node, TableCalls.LATEST, request).thenApply(this::decode);
    }
    List<String> others = nodes.subList(1, nodes.size());
    if (away.computeIfPresent(node, this::probe) != null) {
      return read(others, request);
    }
    CompletableFuture<Latest> reply =
        network.call(node, TableCalls.LATEST, request, PATIENCE).thenApply(this::decode);
    return reply.exceptionallyCompose(
        failure -> {
          away.put(node, reply);
          return read(others, request);
        });
  }

  private Latest decode(In reply) {
    Latest latest = new Latest(reply.unsigned(), Columns.values(reply), Columns.longs(reply));
    lastStamp = latest.stamp;
    return latest;
  }

  /**
   * The call to wait for now, or null if the last one was answered. A node is back only when it has
   * the version that its stand-in had: until then, writes based on its rows would be refused.
   */
  private @Nullable CompletableFuture<?> probe(String node, CompletableFuture<?> last) {
    if (last.isCompletedExceptionally()) {
      long wanted = lastStamp;
      return network
          .call(node, TableCalls.NEWEST, new Out().unsigned(wanted), PATIENCE)
          .thenAccept(
              reply -> {
                if (reply.unsigned() < wanted) {
                  throw TableService.unavailable(node + " is behind");
                }
              });
    }
    return last.isDone() ? null : last;
  }
}
