package io.ledgerwatch.cli.stores;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.CursorType;
import com.mongodb.MongoException;
import com.mongodb.client.FindIterable;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import org.bson.BsonDocument;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** MongoDB loses its past, and each finding is held against its oplog. */
class MongoHistoryIT {
  @TempDir Path dir;

  @BeforeAll
  static void installed() {
    Program.assumeInstalled("mongod");
  }

  @ParameterizedTest
  @ValueSource(strings = {"action='wipe',for='1s'", "action='restore',back='6s'"})
  void namesTheFirstTransferThatAllMembersLost(String fault) throws Exception {
    Gate gate = new Gate(dir);
    try (Run run = gate.run("mongodb.toml", 7, fault, "pass.max_pause=90s")) {
      run.awaitLoad();
      String url = run.mongoUrl(run.address(1));
      Map<Long, String> before = new ConcurrentSkipListMap<>();
      CompletableFuture<?> witness =
          CompletableFuture.runAsync(() -> transfers(url, CursorType.TailableAwait, before));
      gate.open(run, before::size);
      witness.join();
      JsonNode violation = run.awaitOnlyViolation();
      Loss.expectNamed(
          run,
          violation,
          before,
          transfers(run.mongoUrl(run.address(2)), CursorType.NonTailable, new TreeMap<>()));
      long first = Long.parseLong(violation.get("first_bad_commit").asString());
      assertThat(violation.get("commit_label").asString())
          .isEqualTo("Timestamp({ t: %d, i: %d })", first >>> 32, (int) first);
    }
  }

  /** Adds the transactions that update accounts. A tailing read ends when the member dies. */
  private static Map<Long, String> transfers(
      String url, CursorType type, Map<Long, String> transfers) {
    try (MongoClient client =
        MongoClients.create(url + "&directConnection=true&retryReads=false")) {
      FindIterable<BsonDocument> entries =
          client
              .getDatabase("local")
              .getCollection("oplog.rs", BsonDocument.class)
              .find(
                  BsonDocument.parse(
                      "{'o.applyOps': {$elemMatch: {op: 'u', 'o2._id': {$regex: '^account/'}}}}"))
              .cursorType(type);
      entries.forEach(
          entry ->
              transfers.put(entry.getTimestamp("ts").getValue(), entry.getDocument("o").toJson()));
    } catch (MongoException e) {
      assertThat(type).as(e.toString()).isEqualTo(CursorType.TailableAwait);
    }
    return transfers;
  }
}
