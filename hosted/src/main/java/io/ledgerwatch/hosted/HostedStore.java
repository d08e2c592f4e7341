package io.ledgerwatch.hosted;

import io.ledgerwatch.api.Store;
import io.ledgerwatch.wire.Network;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The store of one plan: its nodes, and the ways to start, reach and arm them. */
public interface HostedStore {
  List<String> copies();

  List<Part> nodes();

  /**
   * Starts the node that {@code network.self()} names, and returns at once.
   *
   * @param planted the file to which it adds a line for each {@link Strike}
   */
  AutoCloseable start(Network network, Path dataDir, Path planted);

  Store open(Network network);

  /** Completes if this commit node would take a commit now. */
  CompletableFuture<Void> leads(Network network, String node);

  /** Completes if this commit node could help to elect a leader now. */
  CompletableFuture<Void> votes(Network network, String node);

  /**
   * Throws an {@link IllegalArgumentException} that says why, if an order cannot be carried out.
   */
  void check(Order order);

  /** Completes once the store has taken an order. If it fails, call it again. */
  CompletableFuture<Void> arm(Network network, Order order);

  /** The strikes known to the nodes that answer, earliest first. The future never fails. */
  CompletableFuture<List<Strike>> strikes(Network network);

  /** What a node does, which decides how much memory it gets and where it is placed. */
  enum Job {
    COMMIT,
    STORAGE,
    GATEWAY
  }

  /**
   * One process.
   *
   * @param label its role as users see it; for a storage node that is the name of its copy
   * @param group nodes with the same group back each other up. For the commit nodes among which the
   *     store's leader is, it is their label
   */
  record Part(String name, Job job, String label, String group) {}

  /**
   * One entry of {@code [[bugs]]}.
   *
   * @param id its index in the plan
   * @param copy null for the switch's default
   * @param lasts null for the switch's default
   * @param shard 0 leaves it to the seed
   */
  record Order(
      int id,
      String label,
      int count,
      @Nullable String copy,
      @Nullable Duration lasts,
      int shard) {}
}
