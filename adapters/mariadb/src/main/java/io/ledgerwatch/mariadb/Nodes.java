package io.ledgerwatch.mariadb;

import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.mariadb.server.MariaServer;
import io.ledgerwatch.mariadb.server.WriteTargets;
import io.ledgerwatch.sql.Connections;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** The members as a client sees them: each that takes writes has its turn. */
final class Nodes implements AutoCloseable {
  /** Above the 5 s for which Galera holds all commits before it drops a silent node. */
  private static final Duration CALL_LIMIT = Duration.ofSeconds(8);

  /** Keeps a paused worker's open transaction from blocking its fence. */
  private static final Duration IDLE_LIMIT = Duration.ofSeconds(2);

  private final List<Node> nodes = new ArrayList<>();
  private final AtomicInteger turn = new AtomicInteger();
  private final WriteTargets targets;

  final class Node {
    final int index;
    private final Connections connections;

    Node(int index, Connections connections) {
      this.index = index;
      this.connections = connections;
    }

    <T extends @Nullable Object> T call(Connections.Work<T> work) {
      try {
        return connections.call(work);
      } catch (StoreException e) {
        targets.failed(index);
        throw e;
      }
    }
  }

  Nodes(List<MariaServer> servers, WriteTargets targets, List<String> session) {
    this.targets = targets;
    List<String> setUp = new ArrayList<>(session);
    setUp.add("SET SESSION TRANSACTION ISOLATION LEVEL " + servers.get(0).options().isolation());
    setUp.add("SET SESSION innodb_lock_wait_timeout = 2");
    for (MariaServer server : servers) {
      nodes.add(new Node(nodes.size(), server.forTransactions(CALL_LIMIT, IDLE_LIMIT, setUp)));
    }
  }

  Node next() {
    List<Integer> choice = targets.now();
    if (choice.isEmpty()) {
      throw new StoreException(StoreException.Kind.UNAVAILABLE, "no endpoint takes writes");
    }
    return nodes.get(choice.get(Math.floorMod(turn.getAndIncrement(), choice.size())));
  }

  boolean isMultiPrimary() {
    return targets.isMultiPrimary();
  }

  /** The same write, which is made only while the members log commits in one order. */
  <T> Connections.Work<T> inCommonOrder(Connections.Work<T> write) {
    return on -> {
      targets.requireCommonOrder(on);
      return write.on(on);
    };
  }

  int takeovers() {
    return targets.takeovers();
  }

  /** The lowest of all nodes' answers. It fails while a node is away. */
  int leastOf(Connections.Work<Integer> question) {
    return nodes.stream().mapToInt(node -> node.connections.call(question)).min().orElseThrow();
  }

  @Override
  public void close() {
    targets.close();
    nodes.forEach(node -> node.connections.close());
  }
}
