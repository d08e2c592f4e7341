package io.ledgerwatch.mongodb;

import io.ledgerwatch.api.ShardLayout;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.kit.Pool;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.bson.BsonInt32;
import org.bson.BsonValue;

/**
 * The members of a shard that hold data, and that its routers do not list. Only the configuration
 * of its replica set names them, and only to a monitor.
 */
final class HiddenMembers {
  private HiddenMembers() {}

  /**
   * A member's address, and whether it applies commits late on purpose. Such a member does not have
   * a run's commits while the run lasts.
   */
  private record Unlisted(String address, boolean delayed) {}

  /** The shard with its hidden members that can be read now. {@link #warnings} names the others. */
  static ShardLayout.Shard addTo(ShardLayout.Shard shard, StoreSettings settings) {
    List<String> prompt =
        unlisted(shard, settings).orElse(List.of()).stream()
            .filter(member -> !member.delayed)
            .map(Unlisted::address)
            .sorted()
            .toList();
    if (prompt.isEmpty()) {
      return shard;
    }
    try (ReplicaSet hidden = ReplicaSet.of(settings.at(prompt), Client.QUICK)) {
      return new ShardLayout.Shard(
          shard.name(),
          shard.members(),
          hidden.hellos().entrySet().stream()
              .filter(hello -> ReplicaSet.says(hello.getValue(), "secondary"))
              .map(hello -> prompt.get(hello.getKey()))
              .toList());
    }
  }

  /** What of a shard is in no copy. */
  static List<String> warnings(ShardLayout.Shard shard, StoreSettings settings) {
    return unlisted(shard, settings)
        .map(
            members ->
                members.stream()
                    .map(
                        member ->
                            "the hidden member %s of the shard %s is not audited, as it %s"
                                .formatted(
                                    member.address,
                                    shard.name(),
                                    member.delayed
                                        ? "is delayed"
                                        : "did not answer as a secondary"))
                    .toList())
        .orElse(
            List.of(
                "any hidden members of the shard %s are not audited: to find them, this user needs the role clusterMonitor on that shard"
                    .formatted(shard.name())));
  }

  /** Nothing if no member tells this user. */
  private static Optional<List<Unlisted>> unlisted(
      ShardLayout.Shard shard, StoreSettings settings) {
    try (ReplicaSet set = ReplicaSet.of(settings.at(shard.members()), Client.QUICK)) {
      return Pool.askEach(
              set.members(),
              member -> ReplicaSet.ask(member, "replSetGetConfig").getDocument("config"))
          .values()
          .stream()
          .max(Comparator.comparingLong(config -> config.getNumber("version").longValue()))
          .map(
              config ->
                  config.getArray("members").stream()
                      .map(BsonValue::asDocument)
                      .filter(member -> !ReplicaSet.says(member, "arbiterOnly"))
                      .map(
                          member ->
                              new Unlisted(
                                  member.getString("host").getValue(),
                                  member
                                          .getNumber("secondaryDelaySecs", new BsonInt32(0))
                                          .longValue()
                                      > 0))
                      .filter(member -> !shard.audited().contains(member.address))
                      .toList());
    }
  }
}
