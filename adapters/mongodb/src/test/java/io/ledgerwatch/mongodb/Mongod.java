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
import java.util.function.Consumer;
import org.bson.BsonDocument;

/** A real replica set of one member. */
final class Mongod implements AutoCloseable {
  private static final String IN_A_SET = "--replSet=one";
  private static final String ALONE = "--noauth";
  private static final Duration TO_START = Duration.ofMinutes(2);

  private final Ports ports = new Ports();
  private final int port = ports.getAsInt();
  private final Path dir;
  private Process process;
  final StoreSettings settings;
  final Client client;

  Mongod(Path dir) throws IOException {
    this(dir, true);
  }

  private Mongod(Path dir, boolean formsASet) throws IOException {
    this.dir = dir;
    process = start(IN_A_SET);
    settings = new StoreSettings(List.of("127.0.0.1:" + port), "test/", false, Map.of());
    client = Client.toMembers(settings, Client.SLOW).get(0);
    try {
      if (formsASet) {
        initiate();
      } else {
        awaitAnswer();
      }
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  static Mongod inNoSetYet(Path dir) throws IOException {
    return new Mongod(dir, false);
  }

  /** Starts it alone to change its rows, drops its oplog, and forms the set anew. */
  void restore(Consumer<Client> change) throws IOException {
    process.destroyForcibly().onExit().join();
    process = start(ALONE);
    try (Client alone = Client.toMembers(settings, Client.SLOW).get(0)) {
      Retry.within(TO_START, "no server", () -> ReplicaSet.ask(alone, "hello"));
      change.accept(alone);
      alone.run("local", BsonDocument.parse("{dropDatabase: 1}"));
    }
    process.destroy();
    process.onExit().join();
    process = start(IN_A_SET);
    initiate();
  }

  private void awaitAnswer() {
    Retry.within(TO_START, "no server", () -> ReplicaSet.ask(client, "hello"));
  }

  private void initiate() {
    awaitAnswer();
    run(Client.ADMIN, "{replSetInitiate: {}}");
    Retry.within(TO_START, "no primary", this::note);
  }

  private Process start(String role) throws IOException {
    try {
      return new ProcessBuilder(
              "mongod",
              role,
              "--bind_ip=127.0.0.1",
              "--port=" + port,
              "--nounixsocket",
              "--setParameter=enableTestCommands=1",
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
