package io.ledgerwatch.cli.stores;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.MongoDatabase;
import io.ledgerwatch.api.kit.Ports;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.bson.BsonDocument;
import org.bson.Document;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No command changes what is not the run's, though a superuser points it at a shop's database. */
class SharedMongoIT {
  private static final String PASSWORD = "of-the-visitor";

  private static final List<String> SHOP =
      List.of(
          "{create: 'orders', validator: {amount: {$gt: 0}}}",
          "{createIndexes: 'orders', indexes: [{key: {amount: 1}, name: 'by-amount'}]}",
          "{insert: 'orders', documents: [{_id: 'account/0000000007', amount: 5}]}",
          "{insert: 'ledgerwatch/rows-archive', documents: [{_id: 'owner'}]}",
          "{create: 'report', viewOn: 'orders', pipeline: []}");

  @TempDir Path dir;
  private final List<Program> servers = new ArrayList<>();
  private final List<MongoClient> clients = new ArrayList<>();

  @AfterEach
  void stop() {
    clients.forEach(MongoClient::close);
    servers.forEach(Program::kill);
  }

  @Test
  void nothingElseChanges() throws Exception {
    Program.assumeInstalled("mongod");
    try (Ports ports = new Ports()) {
      List<String> members = List.of(start(ports.getAsInt()), start(ports.getAsInt()));
      openShop(members);
      Visitor visitor = new Visitor(dir, "mongodb", members, PASSWORD);
      List<String> before = dump();

      Program.ledgerwatch(dir, Map.of(), "check", "plan.toml").expect(0);
      visitor.doctor(0);
      assertThat(dump()).isEqualTo(before);
      visitor.run().expect(0);
      assertThat(others(dump())).isEqualTo(before);
      try (Program killed = visitor.loadedRun()) {
        killed.kill();
      }
      assertThat(others(dump())).isEqualTo(before);
      visitor.clean();
      assertThat(dump()).isEqualTo(before);
    }
  }

  private String start(int port) throws Exception {
    Path data = Files.createDirectory(dir.resolve("db-" + port));
    servers.add(
        Program.start(
            dir,
            "mongod",
            "--dbpath=" + data,
            "--port=" + port,
            "--nounixsocket",
            "--replSet=shop",
            "--oplogSize=64"));
    clients.add(MongoClients.create("mongodb://127.0.0.1:" + port + "/?directConnection=true"));
    return "127.0.0.1:" + port;
  }

  private void openShop(List<String> members) {
    // A set is refused unless every member answers already.
    for (MongoClient client : clients) {
      await()
          .atMost(Duration.ofMinutes(2))
          .ignoreExceptions()
          .untilAsserted(
              () -> client.getDatabase("admin").runCommand(BsonDocument.parse("{ping: 1}")));
    }
    command(
        "admin",
        "{replSetInitiate: {_id: 'shop', members: [{_id: 0, host: '%s'}, {_id: 1, host: '%s', priority: 0}]}}"
            .formatted(members.get(0), members.get(1)));
    await()
        .atMost(Duration.ofMinutes(2))
        .ignoreExceptions()
        .untilAsserted(() -> command("admin", "{replSetStepUp: 1}"));
    await()
        .atMost(Duration.ofMinutes(2))
        .until(() -> command("admin", "{hello: 1}").getBoolean("isWritablePrimary"));
    command(
        "admin",
        "{createUser: '%s', pwd: '%s', roles: ['root']}".formatted(Visitor.USER, PASSWORD));
    SHOP.forEach(step -> command("ledgerwatch", step));
  }

  /**
   * Each member's users, and its collections with their options, indexes and documents. It fails
   * unless the secondary still replicates.
   */
  private List<String> dump() {
    command(
        "admin", "{appendOplogNote: 1, data: {dump: 1}, writeConcern: {w: 2, wtimeout: 60000}}");
    List<String> lines = new ArrayList<>();
    for (MongoClient client : clients) {
      for (String name : client.listDatabaseNames()) {
        MongoDatabase database = client.getDatabase(name);
        for (Document listed : database.listCollections()) {
          MongoCollection<Document> rows = database.getCollection(listed.getString("name"));
          if (!name.matches("local|config")) {
            List<Document> all = rows.find().into(new ArrayList<>(List.of(listed)));
            if (!listed.getString("type").equals("view")) {
              rows.listIndexes().into(all);
            }
            lines.add(rows.getNamespace() + " on " + clients.indexOf(client) + ": " + all);
          }
        }
      }
    }
    // The server makes its signing keys when it likes.
    return lines.stream().filter(line -> !line.startsWith("admin.system.keys ")).sorted().toList();
  }

  private static List<String> others(List<String> dump) {
    return dump.stream().filter(line -> !line.startsWith("ledgerwatch.ledgerwatch/rows ")).toList();
  }

  private Document command(String database, String json) {
    return clients.get(0).getDatabase(database).runCommand(BsonDocument.parse(json));
  }
}
