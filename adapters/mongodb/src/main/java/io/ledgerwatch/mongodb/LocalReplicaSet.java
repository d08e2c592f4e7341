package io.ledgerwatch.mongodb;

import io.ledgerwatch.api.LocalCluster;
import io.ledgerwatch.api.StoreAdapter;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.kit.ClusterKeys;
import io.ledgerwatch.api.kit.Confinement;
import io.ledgerwatch.api.kit.Release;
import io.ledgerwatch.api.kit.Retry;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntSupplier;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonString;
import org.jspecify.annotations.Nullable;

/** A replica set of three on loopback. Its first member is the first primary. */
final class LocalReplicaSet implements LocalCluster {
  private static final int MEMBERS = 3;
  private static final String SET = "ledgerwatch";
  private static final String MEMBERS_USER = "__system";
  private static final int ALREADY_INITIALIZED = 23;

  /** With MongoDB's defaults, a failover takes 10 s to start, and up to 10 s more to finish. */
  private static final String ELECTIONS =
      "{electionTimeoutMillis: 3000, heartbeatIntervalMillis: 500, heartbeatTimeoutSecs: 2}";

  private static final Duration FAILOVER = Duration.ofSeconds(60);

  /** It stands for no election for 5 s, and answers within the connection's limit. */
  private static final String STEP_DOWN = "{replSetStepDown: 5, secondaryCatchUpPeriodSecs: 2}";

  /** The folders of the members that have started empty since the set was last seen to stand. */
  private final Set<Path> wiped = ConcurrentHashMap.newKeySet();

  private @Nullable ClusterKeys keys;

  static void validate(StoreSettings settings, StoreAdapter.Needs needs) {
    MongoOptions options = MongoOptions.of(settings.options());
    String binary = binary(settings);
    Release.in(Release.ask(binary, "--version"))
        .ifPresent(release -> release.require(ReplicaSet.LOWEST, binary));
    if (!settings.settings().containsKey(Retention.WINDOW)) {
      Retention.requireWindow(options.historySeconds(), needs, true);
    }
    if (options.acknowledgers() > MEMBERS) {
      throw new IllegalArgumentException(
          "store.options.write_concern is more than the "
              + MEMBERS
              + " members of a throwaway cluster");
    }
  }

  @Override
  public List<Member> members(
      Path dir, IntSupplier freePorts, IntUnaryOperator front, Map<String, String> options) {
    return members(dir, freePorts, front, new StoreSettings(List.of(), "", true, options));
  }

  @Override
  public List<Member> members(
      Path dir, IntSupplier freePorts, IntUnaryOperator front, StoreSettings settings) {
    String binary = binary(settings);
    List<String> flags = ServerFlags.of(binary, settings);
    keys = ClusterKeys.under(dir);
    List<Member> members = new ArrayList<>();
    for (int i = 1; i <= MEMBERS; i++) {
      int port = freePorts.getAsInt();
      Path data = dir.resolve("member-" + i);
      Stream<String> own =
          Stream.of(
              binary,
              "--replSet=" + SET,
              "--dbpath=" + data,
              "--bind_ip=127.0.0.1",
              "--port=" + port,
              "--nounixsocket",
              "--keyFile=" + keys.password(),
              // The least. The key is random, and each node derives it for each member as load
              // begins.
              "--setParameter=scramSHA256IterationCount=5000",
              "--setParameter=enableLocalhostAuthBypass=false");
      members.add(
          new Member(
              "127.0.0.1:" + front.applyAsInt(port),
              data,
              Stream.concat(own, flags.stream()).toList()));
    }
    return members;
  }

  /**
   * The run logs in as the members do, with their key. That user is in no database, so there is no
   * moment at which an empty member lets anyone in, or keeps the run out.
   */
  @Override
  public Map<String, String> loginOptions() {
    Map<String, String> options = new HashMap<>(Objects.requireNonNull(keys).loginOptions());
    options.put("auth_source", "local");
    return options;
  }

  @Override
  public Map<String, String> makeKeys() {
    String password = Objects.requireNonNull(keys).makeLogin(MEMBERS_USER);
    String script = "db.getSiblingDB('local').auth('%s', '%s');".formatted(MEMBERS_USER, password);
    return Map.of("MONGOSH_LOGIN", keys.write("login.js", script).toString());
  }

  @Override
  public List<String> confinement() {
    return Confinement.words();
  }

  @Override
  public void initialize(StoreSettings settings) {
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
  @Override
  public List<String> rejoin(StoreSettings settings, Member member) {
    if (!Files.exists(member.dataDir().resolve("WiredTiger"))) {
      wiped.add(member.dataDir());
    }
    return member.command();
  }

  @Override
  public void tend(StoreSettings settings) {
    if (mayBeUnformed()) {
      try (ReplicaSet set = ReplicaSet.of(settings, Client.SLOW)) {
        Collection<BsonDocument> hellos = set.hellos().values();
        if (hellos.size() == MEMBERS) {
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
    return wiped.size() == MEMBERS;
  }

  /**
   * The primary stops its writes until a secondary has them all, and hands over to that one. A
   * secondary that stood by itself would lose for as long as the load kept it behind.
   */
  @Override
  public void failover(StoreSettings settings) {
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

  private static String binary(StoreSettings settings) {
    return MongoOptions.of(settings.options())
        .all()
        .binary("mongod", "install it (on conda-forge, the package mongodb)");
  }

  private static void initiate(Client first, List<String> endpoints) {
    BsonArray members = new BsonArray();
    for (String endpoint : endpoints) {
      members.add(
          new BsonDocument("_id", new BsonInt32(members.size()))
              .append("host", new BsonString(endpoint)));
    }
    BsonDocument config =
        new BsonDocument("_id", new BsonString(SET))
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
