package io.ledgerwatch.mariadb.galera;

import io.ledgerwatch.api.kit.Pool;
import io.ledgerwatch.mariadb.server.MariaServer;
import io.ledgerwatch.mariadb.server.WriteTargets;
import io.ledgerwatch.sql.Connections;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Every node takes writes, unless its last call found it away and it has not been ready since. */
public final class ReadyNodes implements WriteTargets {
  private static final Duration PROBE_GAP = Duration.ofMillis(250);
  private static final Duration LIMIT = Duration.ofSeconds(8);

  private final List<Connections> nodes;
  private final List<Integer> all;
  private final Set<Integer> away = ConcurrentHashMap.newKeySet();
  private final Pool probes;
  private volatile boolean closed;

  public ReadyNodes(List<MariaServer> servers) {
    nodes = servers.stream().map(server -> server.connections(LIMIT)).toList();
    all = IntStream.range(0, servers.size()).boxed().toList();
    probes = new Pool("probe", servers.size(), LIMIT);
  }

  @Override
  public List<Integer> now() {
    List<Integer> present = all.stream().filter(node -> !away.contains(node)).toList();
    return present.isEmpty() ? all : present;
  }

  @Override
  public void failed(int node) {
    if (away.add(node)) {
      probe(node);
    }
  }

  @Override
  public void close() {
    closed = true;
    probes.close();
    nodes.forEach(Connections::close);
  }

  private void probe(int node) {
    probes
        .call(() -> nodes.get(node).call(MariaServer::isReady))
        .whenCompleteAsync(
            (ready, failure) -> {
              if (failure == null && ready) {
                away.remove(node);
              } else if (!closed) {
                probe(node);
              }
            },
            CompletableFuture.delayedExecutor(PROBE_GAP.toMillis(), TimeUnit.MILLISECONDS));
  }
}
