package io.ledgerwatch.cli.plan;

import io.ledgerwatch.hosted.HostedAdapter;
import io.ledgerwatch.hosted.HostedStore;
import io.ledgerwatch.hosted.Switch;
import java.util.List;
import java.util.Optional;
import tools.jackson.databind.node.ObjectNode;

/** A store whose nodes are processes of this program, such as the reference store. */
public record HostedKind(HostedAdapter adapter) implements StoreKind {
  public HostedStore layOut(Plan plan) {
    return adapter.layOut(plan.store().settings(), plan.size());
  }

  @Override
  public boolean hasEndpoints() {
    return false;
  }

  @Override
  public List<Node> nodes(Plan plan, int endpoints) {
    return layOut(plan).nodes().stream()
        .map(
            part ->
                new Node(
                    part.name(), Node.Role.valueOf(part.job().name()), part.label(), part.group()))
        .toList();
  }

  @Override
  public Node.Role writers() {
    return Node.Role.COMMIT;
  }

  @Override
  public boolean reserves(String copy) {
    return copy.equals(Follower.DEFAULT_NAME);
  }

  @Override
  public List<Switch> switches() {
    return adapter.switches();
  }

  @Override
  public Optional<HostedStore> plantable(Plan plan) {
    return Optional.of(layOut(plan));
  }

  @Override
  public Speed speed() {
    return new Speed(750_000, 25_000, 200_000, false, true);
  }

  @Override
  public void write(Plan.Store store, ObjectNode to) {
    to.put("shards", store.shards())
        .put("gateways", store.gateways())
        .put("commit_groups", store.commitGroups())
        .put("history_budget", Units.sizeText(store.historyBudgetBytes()));
  }
}
