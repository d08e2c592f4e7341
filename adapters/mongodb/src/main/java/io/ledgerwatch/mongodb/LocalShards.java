package io.ledgerwatch.mongodb;

import io.ledgerwatch.api.LocalCluster;
import io.ledgerwatch.api.ShardLayout;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.kit.Options;
import io.ledgerwatch.api.kit.Retry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonString;

/**
 * The processes of a throwaway sharded cluster: a replica set for each shard, one for the config,
 * and routers.
 */
final class LocalShards {
  private static final int ROUTERS = 2;
  static final Duration TO_FORM = Duration.ofSeconds(60);

  private final List<LocalReplicaSet> shards = new ArrayList<>();
  private final LocalReplicaSet config;
  private final List<LocalCluster.Member> routers = new ArrayList<>();

  LocalShards(int count, int size, LocalServers servers) {
    for (int i = 1; i <= count; i++) {
      shards.add(
          new LocalReplicaSet("shard-" + i, "shard-" + i, size, List.of("--shardsvr"), servers));
    }
    config = new LocalReplicaSet("config", "config", size, List.of("--configsvr"), servers);
    for (int i = 1; i <= ROUTERS; i++) {
      routers.add(servers.router("router-" + i, config.address()));
    }
  }

  List<LocalCluster.Member> routers() {
    return routers;
  }

  List<LocalReplicaSet> sets() {
    return Stream.concat(shards.stream(), Stream.of(config)).toList();
  }

  ShardLayout layout() {
    return new ShardLayout(
        shards.stream().map(set -> new ShardLayout.Shard(set.name(), set.endpoints())).toList(),
        config.endpoints());
  }

  /** Gives the routers the members' login, as an ordinary user. */
  private static void addUser(StoreSettings set) {
    Options.Login login = MongoOptions.of(set).all().login().orElseThrow();
    BsonString user = new BsonString(login.user());
    BsonDocument create =
        new BsonDocument("createUser", user)
            .append("pwd", new BsonString(login.password()))
            .append("roles", BsonArray.parse("['__system']"))
            .append("writeConcern", MongoOptions.onMajority());
    try (Client primary = Client.toPrimary(set, Client.SLOW)) {
      Retry.within(
          TO_FORM,
          "MongoDB made no user",
          () -> {
            if (primary
                .run(Client.ADMIN, new BsonDocument("usersInfo", user))
                .getArray("users")
                .isEmpty()) {
              primary.run(Client.ADMIN, create);
            }
          });
    }
  }

  /** Makes one cluster of the sets, once each has formed. */
  void join(StoreSettings settings) {
    addUser(settings.at(config.endpoints()));
    try (ReplicaSet all = ReplicaSet.of(settings, Client.SLOW)) {
      Retry.within(
          TO_FORM,
          "the MongoDB shards did not form a cluster",
          () -> {
            for (LocalReplicaSet shard : shards) {
              all.members()
                  .get(0)
                  .run(Client.ADMIN, new BsonDocument("addShard", new BsonString(shard.address())));
            }
            all.members().forEach(router -> ReplicaSet.ask(router, "listShards"));
          });
    }
  }
}
