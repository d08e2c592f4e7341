package io.ledgerwatch.postgresql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.ledgerwatch.api.LocalCluster;
import io.ledgerwatch.api.StoreAdapter;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.Style;
import io.ledgerwatch.api.kit.Ports;
import io.ledgerwatch.sql.Sql;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** A throwaway cluster, run as the launcher would run it. */
final class TestCluster implements AutoCloseable {
  static final PostgresAdapter ADAPTER = new PostgresAdapter();
  static final StoreAdapter.Needs NEEDS =
      new StoreAdapter.Needs(100, 100, Duration.ofMinutes(1), Duration.ofMinutes(1));
  static final int SUBSCRIBER = 3;

  final StoreSettings settings;
  private final Path dir;
  private final Ports ports = new Ports();
  private final LocalCluster local = ADAPTER.localCluster().orElseThrow();
  private final List<LocalCluster.Member> members;
  private final Process[] processes = new Process[4];
  private final ScheduledExecutorService tending = Executors.newSingleThreadScheduledExecutor();

  TestCluster(Path dir, String prefix, Map<String, String> serverSettings) throws IOException {
    this(dir, prefix, serverSettings, System.getProperty("postgres"));
  }

  /** {@code binary} is the server's program, or null for the system's. */
  TestCluster(Path dir, String prefix, Map<String, String> serverSettings, String binary)
      throws IOException {
    this.dir = dir;
    Map<String, String> options = binary == null ? Map.of() : Map.of("binary", binary);
    StoreSettings plan =
        new StoreSettings(List.of(), prefix, true, options, serverSettings, Style.CONDITIONAL);
    try {
      ADAPTER.validate(plan, NEEDS);
    } catch (IllegalArgumentException missing) {
      assumeTrue(System.getenv("CI") != null, missing.getMessage());
      throw missing;
    }
    members = local.members(dir, ports, port -> port, plan);
    settings = at(plan, members.subList(0, SUBSCRIBER)).withOptions(local.loginOptions());
    local.makeKeys();
    try {
      for (int i = 0; i < members.size(); i++) {
        start(i);
      }
      local.initialize(settings);
    } catch (RuntimeException e) {
      close();
      throw e;
    }
    tending.scheduleWithFixedDelay(this::tend, 0, 200, TimeUnit.MILLISECONDS);
  }

  StoreSettings follower() {
    return at(settings, members.subList(SUBSCRIBER, SUBSCRIBER + 1));
  }

  void failover() {
    local.failover(settings);
  }

  void stopTending() throws InterruptedException {
    tending.shutdown();
    tending.awaitTermination(1, TimeUnit.MINUTES);
  }

  void start(int member) throws IOException {
    Files.createDirectories(members.get(member).dataDir());
    processes[member] =
        new ProcessBuilder(members.get(member).command())
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(dir.resolve(member + ".log").toFile()))
            .start();
  }

  void kill(int member) {
    List<ProcessHandle> tree = new ArrayList<>(processes[member].descendants().toList());
    processes[member].destroyForcibly().onExit().join();
    tree.forEach(ProcessHandle::destroyForcibly);
  }

  void wipe(int member) throws IOException {
    kill(member);
    try (Stream<Path> files = Files.walk(members.get(member).dataDir())) {
      files.sorted(Comparator.reverseOrder()).forEach(file -> file.toFile().delete());
    }
  }

  Path data(int member) {
    return members.get(member).dataDir().resolve("data");
  }

  Connection asSuperuser(int member) throws SQLException, IOException {
    return DriverManager.getConnection(
        "jdbc:postgresql://" + members.get(member).endpoint() + "/postgres",
        "admin",
        Files.readString(control().resolve("password")).strip());
  }

  /** What {@code pg_waldump} prints of the first member's first timeline. */
  String walDump(Connection admin, String... arguments) throws SQLException, IOException {
    String bin = Sql.text(admin, "SELECT setting FROM pg_config WHERE name = 'BINDIR'").get();
    List<String> command =
        new ArrayList<>(List.of(bin + "/pg_waldump", "-t2", "-p", data(0) + "/pg_wal"));
    command.addAll(List.of(arguments));
    Process dump = new ProcessBuilder(command).redirectErrorStream(true).start();
    return new String(dump.getInputStream().readAllBytes(), UTF_8);
  }

  Path control() {
    return dir.resolve("postgresql");
  }

  @Override
  public void close() {
    tending.shutdownNow();
    for (Process process : processes) {
      if (process != null) {
        process.destroy();
        process.onExit().join();
      }
    }
    ports.close();
  }

  private void tend() {
    try {
      local.tend(settings);
    } catch (StoreException ignored) {
      // A member is down, and the next turn tries again.
    }
  }

  private static StoreSettings at(StoreSettings plan, List<LocalCluster.Member> some) {
    return new StoreSettings(
        some.stream().map(LocalCluster.Member::endpoint).toList(),
        plan.prefix(),
        true,
        plan.options(),
        plan.settings(),
        plan.style());
  }
}
