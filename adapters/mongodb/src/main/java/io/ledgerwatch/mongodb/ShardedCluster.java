package io.ledgerwatch.mongodb;

import io.ledgerwatch.api.Promise;
import io.ledgerwatch.api.ShardLayout;
import io.ledgerwatch.api.Sharding;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.kit.Pool;
import io.ledgerwatch.api.kit.Retry;
import io.ledgerwatch.api.kit.ShardedStore;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.BsonInt64;
import org.bson.BsonString;
import org.bson.BsonValue;

/** A cluster behind {@code mongos}. It is written through its routers, and read at its members. */
final class ShardedCluster implements Sharding {
  private static final int LOCK_FAILED = 107;
  private static final String AT_ROUTERS =
      MongoAdapter.FAILURE
          + " at its routers, where this user needs the roles clusterManager and clusterMonitor";
  private static final Duration TO_ANSWER = Duration.ofSeconds(5);
  private static final Duration TO_MOVE = Duration.ofMinutes(2);

  static boolean isRouter(BsonDocument hello) {
    return new BsonString("isdbgrid").equals(hello.get("msg"));
  }

  /** The settings of each shard as a replica set, or those of the one set that has all rows. */
  static List<StoreSettings> sets(StoreSettings settings) {
    return settings.layout().sharded()
        ? settings.layout().shards().stream().map(shard -> settings.at(shard.audited())).toList()
        : List.of(settings);
  }

  static Store open(StoreSettings settings) {
    MongoOptions options = MongoOptions.of(settings);
    Client routers = Client.toPrimary(settings, Client.QUICK);
    KnownShards shards =
        new KnownShards(settings, added -> HiddenMembers.addAllTo(added, settings, routers));
    AtomicReference<Set<String>> ticked = new AtomicReference<>(Set.of());
    List<Client> primaries =
        options.majority()
            ? List.of()
            : sets(settings).stream().map(shard -> Client.toPrimary(shard, Client.QUICK)).toList();
    Store store =
        new ShardedStore(
            shards.names(),
            shards.copies(),
            new Chunks(readConcern -> ChunkMap.read(routers, readConcern), shards),
            new MongoWriter(routers, primaries, settings),
            () -> requireSame(ticked, tick(routers)),
            options.inFlight()) {
          @Override
          public Set<Promise> promises() {
            Set<Promise> all = new HashSet<>(super.promises());
            if (options.freshReads()) {
              all.add(Promise.FRESH_READS);
            }
            return all;
          }

          @Override
          public void close() {
            super.close();
            shards.close();
          }
        };
    return WithStatements.ofRouters(store, routers, settings.ingredients());
  }

  /**
   * Tries all that a run does beyond its own collection, to refuse a user who may not, and gives
   * warnings. A hidden member's failure has other remedies than a listed one's, so those come last.
   */
  static List<String> requireAccess(Client routers, StoreSettings settings) {
    List<ShardLayout.Shard> shards = settings.layout().shards();
    List<String> listed = shards.stream().flatMap(shard -> shard.members().stream()).toList();
    try (ReplicaSet set = ReplicaSet.of(settings.at(listed), Client.QUICK)) {
      Retry.within(
          TO_ANSWER,
          MongoAdapter.FAILURE
              + " at the members of its shards, where this user needs an account on each shard (see docs/shards.md)",
          () -> set.members().forEach(ShardMember::tryReading));
    }
    Retry.within(
        TO_ANSWER,
        AT_ROUTERS,
        () -> {
          ChunkMap.read(routers, Client.readConcern("snapshot"));
          tick(routers);
        });
    shards.forEach(shard -> HiddenMembers.requireAudited(shard, settings, routers));
    return HiddenMembers.warnings(settings);
  }

  /**
   * A router may hear of a new shard only from the replies to a heartbeat's first note. That
   * heartbeat can sort below a commit on the new shard, so its second note must not confirm it.
   */
  private static void requireSame(AtomicReference<Set<String>> last, Set<String> answered) {
    Set<String> before = last.getAndSet(answered);
    if (!before.isEmpty() && !before.equals(answered)) {
      throw new StoreException(
          StoreException.Kind.UNAVAILABLE, "a shard has just been added or removed");
    }
  }

  /**
   * Writes a note in every shard's oplog, and names their replica sets. A busy shard waits only a
   * millisecond for its lock.
   */
  private static Set<String> tick(Client routers) {
    BsonDocument note = note(MongoOptions.onMajority());
    long start = System.nanoTime();
    while (true) {
      try {
        return routers.run(Client.ADMIN, note).getDocument("raw").keySet().stream()
            .map(address -> address.split("/", -1)[0])
            .collect(Collectors.toSet());
      } catch (StoreException e) {
        if (Client.code(e) != LOCK_FAILED || System.nanoTime() - start > Client.QUICK.toNanos()) {
          throw e;
        }
      }
    }
  }

  /** The command that writes a note in every shard's oplog. */
  static BsonDocument note(BsonDocument writeConcern) {
    return BsonDocument.parse("{appendOplogNote: 1, data: {msg: 'ledgerwatch heartbeat'}}")
        .append("writeConcern", writeConcern);
  }

  @Override
  public ShardLayout layout(StoreSettings settings) {
    ShardLayout layout = Retry.until(TO_ANSWER, MongoAdapter.FAILURE, () -> ask(settings));
    if (MongoOptions.of(settings).shards() > 0 && !layout.sharded()) {
      throw new IllegalArgumentException(
          "store.options.shards is set, and store.endpoints are no routers");
    }
    return new ShardLayout(
        List.copyOf(
            Pool.askEach(
                    layout.shards(), shard -> HiddenMembers.addTo(shard, settings.with(layout)))
                .values()),
        layout.config());
  }

  @Override
  public Optional<String> life(StoreSettings settings, String endpoint) {
    try (ReplicaSet one = ReplicaSet.withoutLogin(settings.at(List.of(endpoint)))) {
      return one.hellos().values().stream().map(ReplicaSet::life).findFirst();
    }
  }

  @Override
  public String moveChunk(StoreSettings settings, long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    try (Client routers = Client.toPrimary(settings, Client.SLOW)) {
      return Retry.until(TO_MOVE, "MongoDB moved no chunk", () -> move(routers, random));
    }
  }

  private static String move(Client routers, SplittableRandom random) {
    Slice slice = Slice.draw(routers, random);
    routers.run(
        Client.ADMIN,
        new BsonDocument("moveRange", new BsonString(routers.rows().getFullName()))
            .append("min", new BsonDocument(Documents.ID, new BsonInt64(slice.min())))
            .append("max", new BsonDocument(Documents.ID, new BsonInt64(slice.max())))
            .append("toShard", new BsonString(slice.other())));
    return "from " + slice.owner() + " to " + slice.other();
  }

  private static ShardLayout ask(StoreSettings settings) {
    try (ReplicaSet endpoints = ReplicaSet.of(settings, Client.QUICK)) {
      SortedMap<Integer, ShardLayout> answers =
          Pool.askEach(endpoints.members(), ShardedCluster::behind);
      if (answers.values().stream().distinct().count() > 1) {
        throw new IllegalArgumentException(
            "store.endpoints must be the routers of one cluster, or the members of one replica set");
      }
      // If none has answered, the first is asked for the reason.
      return answers.isEmpty()
          ? behind(endpoints.members().get(0))
          : answers.values().iterator().next();
    }
  }

  private static ShardLayout behind(Client endpoint) {
    if (!isRouter(ReplicaSet.ask(endpoint, "hello"))) {
      return ShardLayout.NONE;
    }
    try {
      return layoutAt(endpoint);
    } catch (StoreException e) {
      if (Client.code(e) == Client.UNAUTHORIZED) {
        throw new IllegalArgumentException(AT_ROUTERS + ": " + e.getMessage(), e);
      }
      throw e;
    }
  }

  private static ShardLayout layoutAt(Client endpoint) {
    List<ShardLayout.Shard> shards =
        ReplicaSet.ask(endpoint, "listShards").getArray("shards").stream()
            .map(BsonValue::asDocument)
            .map(ShardedCluster::shard)
            .sorted(Comparator.comparing(ShardLayout.Shard::name))
            .toList();
    if (shards.isEmpty()) {
      throw new IllegalArgumentException(endpoint + " is a router that has no shard");
    }
    BsonDocument map = ReplicaSet.ask(endpoint, "getShardMap").getDocument("map");
    return new ShardLayout(shards, hosts(map.getString("config").getValue()));
  }

  /** From its entry in the cluster's list of shards. */
  static ShardLayout.Shard shard(BsonDocument listed) {
    return new ShardLayout.Shard(
        listed.getString(Documents.ID).getValue(), hosts(listed.getString("host").getValue()));
  }

  /** Those in {@code set/host:port,host:port}. */
  static List<String> hosts(String address) {
    String list = address.substring(address.indexOf('/') + 1);
    return Stream.of(list.split(",")).sorted().toList();
  }
}
