package io.ledgerwatch.cli.launch;

import io.ledgerwatch.api.MemberInfo;
import io.ledgerwatch.api.ShardLayout;
import io.ledgerwatch.cli.node.WriteErrors;
import io.ledgerwatch.cli.plan.Follower;
import io.ledgerwatch.cli.plan.Node;
import io.ledgerwatch.cli.plan.Servers;
import io.ledgerwatch.cli.store.RunStore;
import io.ledgerwatch.report.Coverage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** Says what stands behind each copy's name, for the report. */
final class Coverages {
  private Coverages() {}

  static Coverage by(Deployment deployment) {
    List<Coverage.Member> members = new ArrayList<>();
    List<Coverage.Follower> followers = new ArrayList<>();
    RunStore store = deployment.store();
    List<Node> holders = deployment.topology().target(Node.Role.MEMBER.label());
    for (Servers.Server server : Servers.of(store.settings()).all()) {
      if (!holders.contains(server.node()) || server.number() > deployment.storeCopies()) {
        continue;
      }
      members.add(member(deployment, server.number(), server.node().name(), server.endpoint()));
    }
    // Hidden members, and those of a shard that was added, are no nodes of the run.
    int atStart = store.settings().layout().shards().size();
    List<ShardLayout.Shard> shards = store.withAddedShards().layout().shards();
    for (int i = 0; i < shards.size(); i++) {
      List<String> audited = shards.get(i).audited();
      int nodes = i < atStart ? shards.get(i).members().size() : 0;
      for (int n = nodes + 1; n <= Math.min(audited.size(), deployment.storeCopies()); n++) {
        members.add(member(deployment, n, Servers.shard(i) + "-" + n, audited.get(n - 1)));
      }
    }
    if (deployment.copies().subList(0, deployment.storeCopies()).contains(Follower.DEFAULT_NAME)) {
      followers.add(new Coverage.Follower(Follower.DEFAULT_NAME, Coverage.Feeder.STORE, List.of()));
    } else if (!deployment.topology().names(Node.Role.FOLLOWER).isEmpty()) {
      followers.add(
          new Coverage.Follower(Follower.DEFAULT_NAME, Coverage.Feeder.LEDGERWATCH, List.of()));
    }
    for (Follower follower : deployment.followers()) {
      Coverage.Feeder feeder =
          follower.settings().owned() ? Coverage.Feeder.STORE : Coverage.Feeder.USER;
      followers.add(
          new Coverage.Follower(follower.name(), feeder, follower.settings().endpoints()));
    }
    String release = Coverages.class.getPackage().getImplementationVersion();
    return new Coverage(
        Objects.requireNonNullElse(release, "unreleased"),
        members,
        followers,
        deployment.ingredients().uses(deployment.folder()),
        WriteErrors.commonest(deployment.folder()));
  }

  private static Coverage.Member member(
      Deployment deployment, int number, String name, String endpoint) {
    Optional<MemberInfo> info =
        deployment.store().members().stream()
            .filter(each -> each.endpoint().equals(endpoint))
            .findFirst();
    return new Coverage.Member(
        deployment.copies().get(number - 1),
        name,
        endpoint,
        info.map(MemberInfo::identity).orElse(null),
        info.map(MemberInfo::release).orElse(null),
        info.map(MemberInfo::settings).orElse(Map.of()));
  }
}
