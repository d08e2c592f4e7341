package io.ledgerwatch.cli.plan;

import io.ledgerwatch.hosted.HostedStore;
import io.ledgerwatch.hosted.Switch;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import tools.jackson.databind.node.ObjectNode;

/** A store that is a program of its own, such as PostgreSQL. */
record ExternalKind(String name) implements StoreKind {
  /** These have never come near the rate at which an auditor needs a core of its own. */
  private static final Set<String> SLOWER = Set.of("etcd", "mariadb", "mongodb", "mysql");

  @Override
  public boolean hasEndpoints() {
    return true;
  }

  /** Ledgerwatch's own follower comes with them, unless the plan gives its name to another. */
  @Override
  public List<Node> nodes(Plan plan, int endpoints) {
    boolean taken =
        plan.followers().stream().anyMatch(each -> each.name().equals(Follower.DEFAULT_NAME));
    return Stream.of(
            Topology.numbered(Node.Role.FOLLOWER, taken ? 0 : 1, i -> "follower"),
            Topology.numbered(Node.Role.MEMBER, endpoints, i -> "member"))
        .flatMap(List::stream)
        .toList();
  }

  @Override
  public Node.Role writers() {
    return Node.Role.MEMBER;
  }

  @Override
  public boolean reserves(String copy) {
    return false;
  }

  @Override
  public List<Switch> switches() {
    return List.of();
  }

  @Override
  public Optional<HostedStore> plantable(Plan plan) {
    return Optional.empty();
  }

  @Override
  public Speed speed() {
    return new Speed(SLOWER.contains(name) ? 25_000 : 100_000, 6_000, 2_000, true, false);
  }

  @Override
  public void write(Plan.Store store, ObjectNode to) {
    to.put("prefix", store.prefix());
  }
}
