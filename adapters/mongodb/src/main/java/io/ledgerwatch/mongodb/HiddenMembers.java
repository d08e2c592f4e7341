package io.ledgerwatch.mongodb;

import io.ledgerwatch.api.ShardLayout;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.kit.Pool;
import io.ledgerwatch.api.kit.Retry;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonValue;

/**
 * The members of a shard that hold data, and that its routers do not list. Only the configuration
 * of its replica set names them, and only to a monitor. Each is audited, unless the plan leaves it
 * out.
 */
final class HiddenMembers {
  private static final Duration TO_ANSWER = Duration.ofSeconds(5);
  private static final int UNSATISFIABLE_WRITE_CONCERN = 100;

  private HiddenMembers() {}

  /** A member's address, and whether it applies commits late on purpose. */
  private record Unlisted(String address, boolean delayed) {}

  /** The shard with its hidden members, as far as it names them to this user. */
  static ShardLayout.Shard addTo(ShardLayout.Shard shard, StoreSettings settings) {
    return with(unlisted(shard, settings).orElse(List.of()), shard, settings);
  }

  /** The same, but fails if the shard has one that it does not name. */
  static ShardLayout.Shard addAllTo(
      ShardLayout.Shard shard, StoreSettings settings, Client routers) {
    return with(all(shard, settings, routers), shard, settings);
  }

  /** Also names those of no shard yet, since a shard may be added with them. */
  static List<String> warnings(StoreSettings settings) {
    return MongoOptions.of(settings).unaudited().stream()
        .map("any hidden member at %s is not audited, as store.options.unaudited says"::formatted)
        .toList();
  }

  /** Refuses a shard with a hidden member that the run cannot audit. */
  static void requireAudited(ShardLayout.Shard shard, StoreSettings settings, Client routers) {
    for (Unlisted member :
        Retry.until(TO_ANSWER, MongoAdapter.FAILURE, () -> all(shard, settings, routers))) {
      String who = "the hidden member %s of the shard %s".formatted(member.address, shard.name());
      String otherwise = "add its address to store.options.unaudited to run without it";
      if (MongoOptions.of(settings).unaudited().contains(member.address)) {
        continue;
      }
      if (member.delayed) {
        throw new IllegalArgumentException(
            "%s is delayed, so it would not have the run's commits in time; %s"
                .formatted(who, otherwise));
      } else if (!shard.hidden().contains(member.address)) {
        throw new IllegalArgumentException(who + " was found only just now; start the run again");
      } else {
        try (ReplicaSet one = ReplicaSet.of(settings.at(List.of(member.address)), Client.QUICK)) {
          Retry.within(
              TO_ANSWER,
              "%s cannot be read; bring it back, or %s".formatted(who, otherwise),
              () -> ShardMember.tryReading(one.members().get(0)));
        }
      }
    }
  }

  private static ShardLayout.Shard with(
      List<Unlisted> hidden, ShardLayout.Shard shard, StoreSettings settings) {
    List<String> leftOut = MongoOptions.of(settings).unaudited();
    return new ShardLayout.Shard(
        shard.name(),
        shard.members(),
        hidden.stream()
            .map(Unlisted::address)
            .filter(address -> !leftOut.contains(address))
            .sorted()
            .toList());
  }

  private static List<Unlisted> all(
      ShardLayout.Shard shard, StoreSettings settings, Client routers) {
    Optional<List<Unlisted>> named = unlisted(shard, settings);
    if (named.isEmpty() && hasUnlisted(shard, routers)) {
      throw new StoreException(
          StoreException.Kind.UNAVAILABLE,
          "the shard %s has a hidden member; to find and audit it, this user needs an account on that shard with the role clusterMonitor"
              .formatted(shard.name()));
    }
    return named.orElse(List.of());
  }

  /**
   * Any writer can tell whether there is one. A primary says at once that a write concern cannot be
   * met if, and only if, it asks for more members with data than the set has.
   */
  private static boolean hasUnlisted(ShardLayout.Shard shard, Client routers) {
    BsonDocument oneMore =
        MongoOptions.on(shard.members().size() + 1).append("wtimeout", new BsonInt32(1));
    BsonDocument reply =
        routers
            .runUnconfirmed(Client.ADMIN, ShardedCluster.note(oneMore))
            .getDocument("raw")
            .entrySet()
            .stream()
            .filter(
                one -> !Collections.disjoint(ShardedCluster.hosts(one.getKey()), shard.members()))
            .map(one -> one.getValue().asDocument())
            .findFirst()
            .orElseThrow(
                () ->
                    new StoreException(
                        StoreException.Kind.UNAVAILABLE,
                        "a router does not know the shard " + shard.name() + " yet"));
    return !(reply.get("writeConcernError") instanceof BsonDocument error
        && error.getNumber("code").intValue() == UNSATISFIABLE_WRITE_CONCERN);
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
                      .filter(member -> !shard.members().contains(member.address))
                      .toList());
    }
  }
}
