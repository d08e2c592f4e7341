package io.ledgerwatch.refstore.gateway;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Longs;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.refstore.RefStoreLayout;
import io.ledgerwatch.refstore.commit.CommitCalls;
import io.ledgerwatch.wire.Columns;
import io.ledgerwatch.wire.Network;
import io.ledgerwatch.wire.Out;
import io.ledgerwatch.wire.ThreadLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Merges the commits and the latest-reads of its clients. It keeps nothing. */
public final class GatewayNode implements AutoCloseable {
  private static final Duration SHORTEST_INTERVAL = Duration.ofMillis(2);

  /** Intervals grow with the fleet, so that no node gets more calls a second than this. */
  private static final int CALLS_PER_SECOND = 1000;

  private final ThreadLoop loop;
  private final Store store;

  /** Starts a gateway in front of a store, which it closes when it is closed. */
  public GatewayNode(RefStoreLayout layout, Network network, Store store) {
    this.store = store;
    loop = network.loop("gateway");
    Merger<Transactions> commits = new Merger<>(loop, interval(layout.gateways()), this::commit);
    Merger<Longs> reads =
        new Merger<>(loop, interval(Math.max(layout.gateways(), layout.shards())), this::read);
    network.serve(
        CommitCalls.READY, (caller, body) -> CompletableFuture.completedFuture(new Out(0)));
    network.serve(
        CommitCalls.COMMIT,
        (caller, body) -> {
          int bytes = body.remaining();
          return commits.add(CommitCalls.transactions(body), bytes);
        });
    network.serve(
        GatewayClient.LATEST,
        (caller, body) -> {
          int bytes = body.remaining();
          return reads.add(Columns.longs(body), bytes);
        });
  }

  @Override
  public void close() {
    loop.close();
    store.close();
  }

  private static Duration interval(int callers) {
    Duration spread = Duration.ofSeconds(callers).dividedBy(CALLS_PER_SECOND);
    return spread.compareTo(SHORTEST_INTERVAL) > 0 ? spread : SHORTEST_INTERVAL;
  }

  private CompletableFuture<List<Out>> commit(List<Transactions> batches) {
    Transactions merged =
        new Transactions(batches.stream().mapToInt(batch -> batch.keys().size()).sum());
    for (Transactions batch : batches) {
      for (int t = 0; t < batch.size(); t++) {
        CommitCalls.copy(batch, t, merged);
      }
    }
    return store.commit(merged).thenApply(all -> splitCommits(batches, all));
  }

  private static List<Out> splitCommits(List<Transactions> batches, Commits all) {
    List<Out> replies = new ArrayList<>();
    int at = 0;
    for (Transactions batch : batches) {
      Commits part = new Commits(batch.size());
      for (int t = 0; t < batch.size(); t++, at++) {
        part.set(t, all.status(at), all.version(at));
      }
      replies.add(CommitCalls.encode(part));
    }
    return replies;
  }

  private CompletableFuture<List<Out>> read(List<Longs> requests) {
    long[] merged = new long[requests.stream().mapToInt(Longs::size).sum()];
    int at = 0;
    for (Longs keys : requests) {
      for (int i = 0; i < keys.size(); i++) {
        merged[at++] = keys.get(i);
      }
    }
    return store.readLatest(merged).thenApply(all -> splitRows(requests, all));
  }

  private static List<Out> splitRows(List<Longs> requests, LatestRows all) {
    List<Out> replies = new ArrayList<>();
    int at = 0;
    for (Longs keys : requests) {
      LatestRows part = new LatestRows(keys.size());
      for (int i = 0; i < keys.size(); i++, at++) {
        part.values().add(all.values(), at);
        part.stamps().add(all.stamps().get(at));
        part.writtenAt().add(all.writtenAt().get(at));
        part.sources().add(all.sources().get(at));
        part.readAt().add(all.readAt().get(at));
      }
      Out reply = new Out(part.values().byteCount() + 10 * keys.size() + 32);
      Columns.write(reply, part.values());
      Columns.write(reply, part.stamps());
      Columns.write(reply, part.writtenAt());
      Columns.write(reply, part.sources());
      Columns.write(reply, part.readAt());
      replies.add(reply);
    }
    return replies;
  }
}
