package io.ledgerwatch.cli.stores;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.mongodb.CursorType;
import com.mongodb.MongoException;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.client.MongoDatabase;
import io.ledgerwatch.api.kit.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonString;
import org.bson.BsonValue;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Two real shards, which make eleven servers. Each finding is held against their oplogs. */
@Tag("several-runs")
class ShardedMongoIT {
  private static final String LIGHT = "load.rate=40";

  @TempDir Path dir;

  @BeforeAll
  static void installed() {
    Program.assumeInstalled("mongod", "mongos");
  }

  @Test
  void passesWhileAChunkMovesAndEachKindOfServerIsKilled() throws Exception {
    try (Run run =
        Run.light(
            dir,
            "mongodb-sharded.toml",
            "store.options.shards=2",
            LIGHT,
            "duration=10s",
            "pass.min_load=0.05")) {
      assertThat(run.expectPass().get("faults").findValues("nodes").toString())
          .matches(".*router-1.*shard-\\d-\\d.*router-\\d.*config-\\d.*");
    }
  }

  /** The audit is behind, so it reads versions from before the move after the merge. */
  @Test
  void blamesOnlyTheRowThatIsLostAfterItsChunkWasMovedAndMerged() throws Exception {
    try (Run run =
        Run.openEnded(
            dir,
            "mongodb.toml",
            "--keep-store",
            "store.options.shards=2",
            LIGHT,
            "harness.audit_delay=5s")) {
      run.awaitLoad();
      String router = run.node("router-1").get("address").asString();
      long deletedAt;
      try (MongoClient cluster =
              MongoClients.create(run.mongoUrl(router).replace("=local", "=admin"));
          MongoClient shard =
              MongoClients.create(run.mongoUrl(String.join(",", members(run, 1))))) {
        gatherOn(cluster, "shard-1");
        cluster
            .getDatabase("ledgerwatch")
            .getCollection("ledgerwatch/rows")
            .deleteOne(BsonDocument.parse("{_id: 'account/0000000042'}"));
        deletedAt =
            shard
                .getDatabase("local")
                .getCollection("oplog.rs", BsonDocument.class)
                .find(
                    BsonDocument.parse(
                        "{op: 'd', 'o._id': 'account/0000000042', fromMigrate: null}"))
                .first()
                .getTimestamp("ts")
                .getValue();
      }
      JsonNode violation = run.awaitOnlyViolation();

      assertThat(violation.get("first_bad_commit").asString()).isEqualTo(Long.toString(deletedAt));
    }
  }

  @Test
  void namesWhatOnlyAShardsLeaderHadAndThenServesAsAUsersOwnCluster() throws Exception {
    try (Run run = Run.light(dir, "mongodb-shard-w1.toml", "--keep-store", LIGHT)) {
      run.awaitLoad();
      Map<String, CompletableFuture<List<Long>>> logged = new HashMap<>();
      for (String member :
          Stream.of(1, 2).flatMap(shard -> members(run, shard).stream()).toList()) {
        String url = run.mongoUrl(member) + "&directConnection=true";
        logged.put(
            member,
            CompletableFuture.supplyAsync(
                () -> commits(url, CursorType.TailableAwait), task -> new Thread(task).start()));
      }
      JsonNode violation = run.awaitOnlyViolation();
      String leader =
          run.node(run.report().at("/faults/1/nodes/0").asString()).get("address").asString();
      int struck = members(run, 1).contains(leader) ? 1 : 2;
      List<Long> gone = Objects.requireNonNull(logged.get(leader)).join();
      int undone = expectFirstOf(gone, run, struck, violation);
      // How many it acknowledged alone is chance. The audit reads only what a majority has, so a
      // single one may as well never have been applied.
      boolean single =
          violation.at("/lost/transfers").asInt() == 1
              && undone <= 1 + run.report().at("/transfers/unanswered").asInt();
      assertThat(violation.get("kind").asString())
          .matches(single ? "lost-history|missing-commit" : "lost-history");
      assertThat(violation.get("summary").asString()).contains("accounts on shard-" + struck + ".");

      String router = run.node("router-1").get("address").asString();
      String plan =
          Files.writeString(
                  dir.resolve("own.toml"),
                  "load.rate = 50\nbank.accounts = 1000\nstore.kind = 'mongodb'\nstore.prefix = 'own/'\nstore.endpoints = ['"
                      + router
                      + "']")
              .toString();
      Map<String, String> login =
          Map.of("LEDGERWATCH_STORE_USER", "ann", "LEDGERWATCH_STORE_PASSWORD", "her-password");
      try (MongoClient cluster =
          MongoClients.create(run.mongoUrl(router).replace("=local", "=admin"))) {
        addUser(
            cluster, "'clusterManager', 'clusterMonitor', {role: 'dbOwner', db: 'ledgerwatch'}");
        assertThat(Program.ledgerwatch(dir, login, "doctor", plan).expect(2))
            .contains("an account on each shard");
        assertThat(cluster.getDatabase("ledgerwatch").listCollectionNames())
            .containsExactly("ledgerwatch/rows");
        for (int shard = 1; shard <= 2; shard++) {
          try (MongoClient members =
              MongoClients.create(run.mongoUrl(String.join(",", members(run, shard))))) {
            addUser(
                members,
                "'directShardOperations', {role: 'read', db: 'ledgerwatch'}, {role: 'read', db: 'local'}, {role: 'read', db: 'config'}");
          }
        }
        Program.ledgerwatch(dir, login, "doctor", plan).expect(0);
        try (Ports ports = new Ports();
            MongoClient shard =
                MongoClients.create(run.mongoUrl(String.join(",", members(run, 1))))) {
          addHiddenMember(shard, "127.0.0.1:" + ports.getAsInt());
          assertThat(Program.ledgerwatch(dir, login, "doctor", plan).expect(2))
              .contains("has a hidden member", "clusterMonitor");
        }
        Program.ledgerwatch(dir, login, "clean", plan, "--set", "store.prefix=ledgerwatch/")
            .expect(0);
        assertThat(cluster.getDatabase("ledgerwatch").listCollectionNames()).isEmpty();
      }
    }
  }

  @Test
  void namesARestoredShardAndTheFirstCommitThatItLacks() throws Exception {
    try (Run run =
        Run.light(
            dir,
            "mongodb-shard-restored.toml",
            "--keep-store",
            LIGHT,
            "faults.0.at=20s",
            "faults.0.back=15s")) {
      run.awaitLoad();
      List<String> members = members(run, 2);
      List<Long> gone =
          commits(
              run.mongoUrl(members.get(0)) + "&directConnection=true", CursorType.TailableAwait);
      JsonNode violation = run.awaitOnlyViolation();
      expectFirstOf(gone, run, 2, violation);
      assertThat(violation.get("kind").asString()).isEqualTo("lost-history");
      assertThat(violation.get("summary").asString()).contains("The shard shard-2 went back");
    }
  }

  @Test
  void findsTheTornSnapshotByTheStoresOwnTotal() throws Exception {
    try (Run run = new Run(dir, "mongodb-torn-snapshot.toml", "--keep-store")) {
      JsonNode violation = run.awaitOnlyViolation();

      assertThat(violation.get("kind").asString()).isEqualTo("wrong-read");
      assertThat(violation.get("check").asString()).isEqualTo("sum");
      assertThat(violation.get("summary").asString()).endsWith("in a snapshot session");
    }
  }

  /** Moves all of the run's chunks to one shard, and merges them there. */
  private static void gatherOn(MongoClient cluster, String shard) {
    MongoDatabase config = cluster.getDatabase("config");
    BsonString rows = new BsonString("ledgerwatch.ledgerwatch/rows");
    BsonValue id =
        config
            .getCollection("collections", BsonDocument.class)
            .find(new BsonDocument("_id", rows))
            .first()
            .get("uuid");
    List<BsonDocument> commands =
        config
            .getCollection("chunks", BsonDocument.class)
            .find(new BsonDocument("uuid", id))
            .map(
                chunk ->
                    new BsonDocument("moveRange", rows)
                        .append("min", chunk.get("min"))
                        .append("max", chunk.get("max"))
                        .append("toShard", new BsonString(shard)))
            .into(new ArrayList<>());
    commands.add(
        new BsonDocument("mergeChunks", rows)
            .append("bounds", BsonArray.parse("[{_id: MinKey}, {_id: MaxKey}]")));
    for (BsonDocument command : commands) {
      // Under load, a move may give up waiting for its lock.
      await()
          .atMost(Duration.ofMinutes(2))
          .ignoreExceptionsInstanceOf(MongoException.class)
          .untilAsserted(() -> cluster.getDatabase("admin").runCommand(command));
    }
  }

  /** Takes the commits that a shard's oplog had before the fault, and counts those gone. */
  private static int expectFirstOf(List<Long> before, Run run, int shard, JsonNode violation)
      throws IOException {
    List<Long> gone = new ArrayList<>(before);
    commits(run.mongoUrl(String.join(",", members(run, shard))), CursorType.NonTailable)
        .forEach(gone::remove);
    assertThat(violation.at("/lost/transfers").asInt()).isBetween(1, gone.size());
    assertThat(violation.get("first_bad_commit").asString())
        .isEqualTo(Collections.min(gone).toString());
    return gone.size();
  }

  private static List<String> members(Run run, int shard) {
    return IntStream.rangeClosed(1, 3)
        .mapToObj(i -> run.node("shard-" + shard + "-" + i).get("address").asString())
        .toList();
  }

  private static void addHiddenMember(MongoClient shard, String address) {
    MongoDatabase admin = shard.getDatabase("admin");
    BsonDocument config =
        admin
            .runCommand(BsonDocument.parse("{replSetGetConfig: 1}"), BsonDocument.class)
            .getDocument("config");
    config.put("version", new BsonInt32(config.getNumber("version").intValue() + 1));
    config
        .getArray("members")
        .add(
            BsonDocument.parse(
                "{_id: 9, host: '%s', hidden: true, priority: 0, votes: 0}".formatted(address)));
    admin.runCommand(new BsonDocument("replSetReconfig", config));
  }

  private static void addUser(MongoClient on, String roles) {
    on.getDatabase("admin")
        .runCommand(
            BsonDocument.parse("{createUser: 'ann', pwd: 'her-password', roles: [" + roles + "]}"));
  }

  /** The version of each commit in an oplog. A tailing read ends when the member dies. */
  private static List<Long> commits(String url, CursorType type) {
    List<Long> versions = new ArrayList<>();
    try (MongoClient client = MongoClients.create(url + "&retryReads=false")) {
      client
          .getDatabase("local")
          .getCollection("oplog.rs", BsonDocument.class)
          .find(
              BsonDocument.parse(
                  "{$or: [{'o.commitTransaction': 1}, {'o.applyOps.o2._id': /^account/, 'o.prepare': null}]}"))
          .cursorType(type)
          .forEach(
              entry ->
                  versions.add(
                      entry
                          .getDocument("o")
                          .getTimestamp("commitTimestamp", entry.getTimestamp("ts"))
                          .getValue()));
    } catch (MongoException e) {
      assertThat(type).as(e.toString()).isEqualTo(CursorType.TailableAwait);
    }
    return versions;
  }
}
