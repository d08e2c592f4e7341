package io.ledgerwatch.mongodb;

import io.ledgerwatch.api.MemberInfo;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.kit.Pool;
import io.ledgerwatch.api.kit.Release;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import org.bson.BsonArray;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonString;

/** Direct connections to a plan's endpoints, and what the members say of themselves. */
record ReplicaSet(StoreSettings settings, List<Client> members) implements AutoCloseable {
  static final Release LOWEST = new Release(5, 0, 0);
  private static final int WIRE_OF_6_0 = 17;

  static ReplicaSet of(StoreSettings settings, Duration limit) {
    return new ReplicaSet(settings, Client.toMembers(settings, limit));
  }

  static ReplicaSet withoutLogin(StoreSettings settings) {
    return new ReplicaSet(settings, Client.toMembersWithoutLogin(settings));
  }

  static BsonDocument ask(Client member, String command) {
    return member.run(Client.ADMIN, new BsonDocument(command, new BsonInt32(1)));
  }

  /** Those that answer. Refuses a server that is too old, or no member that holds data. */
  List<MemberInfo> describe(StoreSettings whole) {
    return List.copyOf(Pool.askEach(members, member -> describe(member, whole)).values());
  }

  /** A deposed primary may not know it yet, so the latest election counts. */
  OptionalInt primary() {
    return hellos().entrySet().stream()
        .filter(member -> says(member.getValue(), "isWritablePrimary"))
        .max(Comparator.comparing(member -> member.getValue().getObjectId("electionId").getValue()))
        .map(member -> OptionalInt.of(member.getKey()))
        .orElse(OptionalInt.empty());
  }

  /** A member that is rolling back or syncing still answers. */
  Optional<String> ailment() {
    return hellos().entrySet().stream()
        .filter(
            member ->
                !says(member.getValue(), "isWritablePrimary")
                    && !(says(member.getValue(), "secondary")
                        && member.getValue().containsKey("primary")))
        .map(member -> members.get(member.getKey()) + " follows no primary yet")
        .findFirst();
  }

  /** By the index of each member that answers. */
  Map<Integer, BsonDocument> hellos() {
    return Pool.askEach(members, member -> ask(member, "hello"));
  }

  static String life(BsonDocument hello) {
    return hello.getDocument("topologyVersion").getObjectId("processId").getValue().toHexString();
  }

  static boolean isUpToSix(BsonDocument hello) {
    return hello.getNumber("maxWireVersion").intValue() <= WIRE_OF_6_0;
  }

  static boolean says(BsonDocument hello, String flag) {
    return hello.getBoolean(flag, BsonBoolean.FALSE).getValue();
  }

  /**
   * Ends the transactions and change streams that dead harness nodes left open, which the server
   * would keep for minutes. A user may always list and end their own sessions.
   */
  static void endSessions(StoreSettings settings) {
    try (ReplicaSet set = of(settings, Client.QUICK)) {
      Pool.askEach(set.members, ReplicaSet::endSessionsOn);
    }
  }

  @Override
  public void close() {
    members.forEach(Client::close);
  }

  private static int endSessionsOn(Client member) {
    BsonString ours = new BsonString(member.application());
    BsonArray kinds =
        new BsonArray(
            List.of(
                new BsonDocument("type", new BsonString("idleSession")).append("appName", ours),
                new BsonDocument("cursor.originatingCommand.comment", ours)));
    BsonArray stages =
        new BsonArray(
            List.of(
                BsonDocument.parse(
                    "{$currentOp: {idleSessions: true, idleCursors: true, localOps: true}}"),
                new BsonDocument("$match", new BsonDocument("$or", kinds)),
                BsonDocument.parse("{$project: {id: '$lsid.id'}}")));
    BsonDocument list =
        new BsonDocument("aggregate", new BsonInt32(1))
            .append("pipeline", stages)
            .append("cursor", new BsonDocument("batchSize", new BsonInt32(100_000)));
    BsonArray sessions = new BsonArray();
    Client.batch(member.run(Client.ADMIN, list).getDocument("cursor")).stream()
        .filter(session -> session.containsKey("id"))
        .forEach(sessions::add);
    if (!sessions.isEmpty()) { // An empty list would stand for all of the user's sessions.
      member.run(Client.ADMIN, new BsonDocument("killSessions", sessions));
    }
    return sessions.size();
  }

  private MemberInfo describe(Client member, StoreSettings whole) {
    String version = ask(member, "buildInfo").getString("version").getValue();
    Release.in(version).ifPresent(release -> release.require(LOWEST, member.toString()));
    BsonDocument hello = ask(member, "hello");
    objection(hello)
        .ifPresent(
            what -> {
              throw new IllegalArgumentException(
                  member + " " + what + "; list the members of one replica set that hold data");
            });
    if (isUpToSix(hello)) {
      new Oplog(member).requireReadable();
    }
    // The set's own id is told only to a monitor. Its name and hosts tell sets apart as well.
    List<String> hosts =
        hello.getArray("hosts").stream().map(host -> host.asString().getValue()).sorted().toList();
    return new MemberInfo(
        settings.endpoints().get(members.indexOf(member)),
        whole.layout().sharded()
            ? String.join(",", whole.layout().config())
            : hello.getString("setName").getValue() + "/" + String.join(",", hosts),
        hello.getString("me").getValue(),
        "MongoDB " + version,
        MongoOptions.of(whole).concerns());
  }

  private static Optional<String> objection(BsonDocument hello) {
    if (ShardedCluster.isRouter(hello)) {
      return Optional.of("is a mongos, which cannot be a follower");
    }
    if (!hello.containsKey("setName")) {
      return Optional.of("is no member of a replica set");
    }
    return says(hello, "arbiterOnly") ? Optional.of("is an arbiter") : Optional.empty();
  }
}
