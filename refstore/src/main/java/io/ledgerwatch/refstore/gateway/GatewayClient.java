package io.ledgerwatch.refstore.gateway;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Longs;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.refstore.commit.CommitClient;
import io.ledgerwatch.refstore.commit.Router;
import io.ledgerwatch.wire.Columns;
import io.ledgerwatch.wire.Method;
import io.ledgerwatch.wire.Network;
import io.ledgerwatch.wire.Out;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Commits and reads through this node's own gateway, or through another while that one is away. */
public final class GatewayClient {
  static final Method LATEST = new Method("gateway.latest");

  /** How many gateways one client may turn to. */
  private static final int CHOICES = 4;

  private final Router router;

  public GatewayClient(Network network, List<String> gateways) {
    List<String> order = new ArrayList<>(gateways);
    Collections.rotate(order, network.self().hashCode());
    router = Router.preferringFirst(network, order.subList(0, Math.min(CHOICES, order.size())));
  }

  public CompletableFuture<Commits> commit(Transactions batch) {
    return CommitClient.commit(router, batch);
  }

  public CompletableFuture<LatestRows> readLatest(long[] keys) {
    Longs column = new Longs(keys.length);
    for (long key : keys) {
      column.add(key);
    }
    Out body = new Out(8 * keys.length + 16);
    Columns.write(body, column);
    return router
        .call(LATEST, body)
        .thenApply(
            in ->
                new LatestRows(
                    Columns.values(in),
                    Columns.longs(in),
                    Columns.longs(in),
                    Columns.longs(in),
                    Columns.longs(in)))
        .exceptionally(
            failure -> {
              throw StoreException.of(failure);
            });
  }
}
