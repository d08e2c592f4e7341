package io.ledgerwatch.mongodb;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.kit.Ports;
import io.ledgerwatch.api.kit.Retry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.bson.BsonDocument;

/** A real replica set of one member. */
final class Mongod implements AutoCloseable {
  private static final Duration TO_START = Duration.ofMinutes(2);

  private final Ports ports = new Ports();
  private final Process process;
  final StoreSettings settings;
  final Client client;

  Mongod(Path dir) throws IOException {
    int port = ports.getAsInt();
    process = start(dir, port);
    settings = new StoreSettings(List.of("127.0.0.1:" + port), "test/", false, Map.of());
    client = Client.toMembers(settings, Client.SLOW).get(0);
    try {
      Retry.within(TO_START, "no server", () -> ReplicaSet.ask(client, "hello"));
      run(Client.ADMIN, "{replSetInitiate: {}}");
      Retry.within(TO_START, "no primary", this::note);
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  private static Process start(Path dir, int port) throws IOException {
    try {
      return new ProcessBuilder(
              "mongod",
              "--replSet=one",
              "--bind_ip=127.0.0.1",
              "--port=" + port,
              "--nounixsocket",
              "--oplogSize=1024",
              "--wiredTigerCacheSizeGB=1",
              "--dbpath=" + dir)
          .redirectErrorStream(true)
          .redirectOutput(dir.resolve("output").toFile())
          .start();
    } catch (IOException e) {
      assumeTrue(System.getenv("CI") != null, "mongod is not installed");
      throw e;
    }
  }

  BsonDocument run(String database, String command) {
    return client.run(database, BsonDocument.parse(command));
  }

  /** Makes a durable entry in the oplog, and gives its time. */
  long note() {
    return run(Client.ADMIN, "{appendOplogNote: 1, data: {a: 1}, writeConcern: {w: 'majority'}}")
        .getTimestamp("operationTime")
        .getValue();
  }

  @Override
  public void close() {
    client.close();
    process.destroyForcibly().onExit().join();
    ports.close();
  }
}
