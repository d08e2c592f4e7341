package io.ledgerwatch.mongodb;

import io.ledgerwatch.api.LocalCluster;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.kit.Retry;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonString;

/** A replica set on loopback. Its first member is the first primary. */
final class LocalReplicaSet {
  private static final int ALREADY_INITIALIZED = 23;

  /** With MongoDB's defaults, a failover takes 10 s to start, and up to 10 s more to finish. */
  private static final String ELECTIONS =
      "{electionTimeoutMillis: 3000, heartbeatIntervalMillis: 500, heartbeatTimeoutSecs: 2}";

  private static final Duration FAILOVER = Duration.ofSeconds(60);

  /** It stands for no election for 5 s, and answers within the connection's limit. */
  private static final String STEP_DOWN = "{replSetStepDown: 5, secondaryCatchUpPeriodSecs: 2}";

  /** The folders of the members that have started empty since the set was last seen to stand. */
  private final Set<Path> wiped = ConcurrentHashMap.newKeySet();

  private final String name;
  private final List<LocalCluster.Member> members;

  /** Its members' folders are {@code nodes-1} and so on. */
  LocalReplicaSet(String name, String nodes, int size, List<String> role, LocalServers servers) {
    this.name = name;
    members =
        IntStream.rangeClosed(1, size)
            .mapToObj(i -> servers.member(nodes + "-" + i, name, role))
            .toList();
  }

  String name() {
    return name;
  }

  List<LocalCluster.Member> members() {
    return members;
  }

  List<String> endpoints() {
    return members.stream().map(LocalCluster.Member::endpoint).toList();
  }

  /** As a router is told it. */
  String address() {
    return name + "/" + String.join(",", endpoints());
  }

  void initialize(StoreSettings settings) {
    try (ReplicaSet set = ReplicaSet.of(settings, Client.SLOW)) {
      Retry.within(
          Duration.ofSeconds(60),
          "the MongoDB members did not form a replica set",
          () -> {
            set.members().forEach(member -> ReplicaSet.ask(member, "ping"));
            initiate(set.members().get(0), settings.endpoints());
            set.members().forEach(member -> new MongoMember(member).newest());
            stepUp(set.members().get(0));
          });
    }
  }

  /** A wiped member copies the others by itself. If all were wiped, none knows the set. */
  void starts(Path data) {
    if (!Files.exists(data.resolve("WiredTiger"))) {
      wiped.add(data);
    }
  }

  void tend(StoreSettings settings) {
    if (mayBeUnformed()) {
      try (ReplicaSet set = ReplicaSet.of(settings, Client.SLOW)) {
        Collection<BsonDocument> hellos = set.hellos().values();
        if (hellos.size() == members.size()) {
          if (hellos.stream().noneMatch(hello -> hello.containsKey("setName"))) {
            initialize(settings);
          }
          wiped.clear();
        }
      }
    }
  }

  /**
   * One member may be back before another's folder is empty, so each is judged at its own start.
   */
  boolean mayBeUnformed() {
    return wiped.size() == members.size();
  }

  /**
   * The primary stops its writes until a secondary has them all, and hands over to that one. A
   * secondary that stood by itself would lose for as long as the load kept it behind.
   */
  static void failover(StoreSettings settings) {
    try (ReplicaSet set = ReplicaSet.of(settings, Client.QUICK)) {
      String failure = "no other MongoDB member became primary";
      int before = Retry.until(FAILOVER, failure, () -> primary(set));
      Retry.within(
          FAILOVER,
          failure,
          () -> {
            if (primary(set) == before) {
              set.members().get(before).run(Client.ADMIN, BsonDocument.parse(STEP_DOWN));
              throw new StoreException(StoreException.Kind.UNAVAILABLE, "it has just stepped down");
            }
          });
    }
  }

  private static int primary(ReplicaSet set) {
    return set.primary()
        .orElseThrow(() -> new StoreException(StoreException.Kind.UNAVAILABLE, "there is none"));
  }

  private void initiate(Client first, List<String> endpoints) {
    BsonArray members = new BsonArray();
    for (String endpoint : endpoints) {
      members.add(
          new BsonDocument("_id", new BsonInt32(members.size()))
              .append("host", new BsonString(endpoint)));
    }
    BsonDocument config =
        new BsonDocument("_id", new BsonString(name))
            .append("members", members)
            .append("settings", BsonDocument.parse(ELECTIONS));
    try {
      first.run(Client.ADMIN, new BsonDocument("replSetInitiate", config));
    } catch (StoreException e) {
      if (Client.code(e) != ALREADY_INITIALIZED) {
        throw e;
      }
    }
  }

  private static void stepUp(Client member) {
    if (!ReplicaSet.says(ReplicaSet.ask(member, "hello"), "isWritablePrimary")) {
      ReplicaSet.ask(member, "replSetStepUp");
      throw new StoreException(StoreException.Kind.UNAVAILABLE, member + " is not yet primary");
    }
  }
}
