package io.ledgerwatch.refstore;

import io.ledgerwatch.api.Store;
import io.ledgerwatch.hosted.HostedStore;
import io.ledgerwatch.hosted.Strike;
import io.ledgerwatch.refstore.commit.CommitCalls;
import io.ledgerwatch.refstore.raft.RaftMember;
import io.ledgerwatch.wire.Network;
import io.ledgerwatch.wire.Out;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** The reference store of one plan, as the launcher sees it. */
record HostedRefStore(RefStoreLayout layout) implements HostedStore {
  private static final Duration TO_ANSWER = Duration.ofMillis(500);

  @Override
  public List<String> copies() {
    return RefStoreLayout.COPIES;
  }

  @Override
  public List<Part> nodes() {
    return layout.nodes().stream().map(HostedRefStore::part).toList();
  }

  @Override
  public AutoCloseable start(Network network, Path dataDir, Path planted) {
    return RefStoreNode.start(layout, network, dataDir, planted);
  }

  @Override
  public Store open(Network network) {
    return RefStore.open(layout, network);
  }

  @Override
  public CompletableFuture<Void> leads(Network network, String node) {
    return network.call(node, CommitCalls.READY, new Out(0), TO_ANSWER).thenAccept(reply -> {});
  }

  @Override
  public CompletableFuture<Void> votes(Network network, String node) {
    return network.call(node, RaftMember.VOTES, new Out(0), TO_ANSWER).thenAccept(reply -> {});
  }

  @Override
  public void check(Order order) {
    arming(order)
        .bug()
        .objection(layout)
        .ifPresent(
            why -> {
              throw new IllegalArgumentException(why);
            });
  }

  @Override
  public CompletableFuture<Void> arm(Network network, Order order) {
    return new RefStoreControl(layout, network).arm(arming(order));
  }

  @Override
  public CompletableFuture<List<Strike>> strikes(Network network) {
    return new RefStoreControl(layout, network).strikes();
  }

  private static Arming arming(Order order) {
    Duration lasts = Objects.requireNonNullElse(order.lasts(), Duration.ZERO);
    return new Arming(
        order.id(),
        Bug.named(order.label()).orElseThrow(),
        order.count(),
        order.copy(),
        lasts.toMillis(),
        order.shard());
  }

  private static Part part(String node) {
    String role = RefStoreLayout.roleOf(node);
    int number = RefStoreLayout.numberOf(node);
    if (RefStoreLayout.COPIES.contains(role)) {
      return new Part(node, Job.STORAGE, role, "shard" + number);
    }
    Job job = role.equals("commit") ? Job.COMMIT : Job.GATEWAY;
    return new Part(
        node,
        job,
        role,
        RefStoreLayout.COMMIT_NODES.contains(node) ? role : role + (number - 1) / 3);
  }
}
