package io.ledgerwatch.mariadb.cluster;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.ledgerwatch.api.LocalCluster;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.Style;
import io.ledgerwatch.api.kit.Options;
import io.ledgerwatch.api.kit.Pool;
import io.ledgerwatch.api.kit.Ports;
import io.ledgerwatch.api.kit.Retry;
import io.ledgerwatch.mariadb.server.MariaServer;
import io.ledgerwatch.mariadb.server.Product;
import io.ledgerwatch.sql.Sql;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** A throwaway cluster of real servers, run as the launcher would run it. */
public final class TendedCluster implements AutoCloseable {
  private static final Duration LIMIT = Duration.ofMinutes(2);

  public final StoreSettings settings;
  public final LocalCluster local;
  private final Product product;
  private final Path dir;
  private final Ports ports = new Ports();
  private final List<LocalCluster.Member> members;
  private final Process[] processes = new Process[Formation.MEMBERS];
  private final ScheduledExecutorService tending = Executors.newSingleThreadScheduledExecutor();

  /** Returns once it has formed. Outside CI, a missing server skips the test. */
  public TendedCluster(
      Path dir, Product product, Map<String, String> options, Map<String, String> serverSettings)
      throws IOException {
    this.dir = dir;
    this.product = product;
    local = Throwaway.of(product).orElseThrow();
    try {
      members = local.members(dir, ports, port -> port, at(List.of(), options, serverSettings));
    } catch (IllegalArgumentException e) {
      assumeTrue(System.getenv("CI") != null || !e.toString().contains("cannot find"), e + "");
      throw e;
    }
    settings =
        at(members.stream().map(LocalCluster.Member::endpoint).toList(), options, serverSettings)
            .withOptions(local.loginOptions());
    local.makeKeys();
    try {
      start(0, 1, 2);
      local.initialize(settings);
    } catch (RuntimeException e) {
      close();
      throw e;
    }
    var unused = tending.scheduleWithFixedDelay(this::tend, 0, 200, TimeUnit.MILLISECONDS);
  }

  public static void await(String what, BooleanSupplier condition) {
    Retry.within(
        LIMIT,
        "waited in vain",
        () -> {
          if (!condition.getAsBoolean()) {
            throw new StoreException(StoreException.Kind.NOT_YET, what);
          }
        });
  }

  /** The members, with the run's login. */
  public List<MariaServer> servers() {
    return MariaServer.all(product, settings);
  }

  public MariaServer admin(int member) {
    MariaServer run = servers().get(member);
    Options.Login login = new Options.Login(Logins.ADMIN, run.login().password());
    return new MariaServer(run.endpoint(), login, Optional.empty(), false, run.options(), false);
  }

  /** Waits for a member that lets the run write. */
  public int leader() {
    return Retry.until(
        LIMIT,
        "nobody leads",
        () ->
            Pool.askEach(servers(), TendedCluster::isWritable).entrySet().stream()
                .filter(Map.Entry::getValue)
                .findFirst()
                .orElseThrow(() -> new StoreException(StoreException.Kind.NOT_YET, "all read-only"))
                .getKey());
  }

  /** Waits until all let the run in, and one leads. */
  public void awaitWell() {
    await(
        "a cluster that is well",
        () ->
            servers().stream().filter(TendedCluster::isWritable).count() == 1
                && local.ailment().isEmpty());
  }

  public void start(int... some) throws IOException {
    for (int member : some) {
      Files.createDirectories(folder(member));
      processes[member] =
          new ProcessBuilder(members.get(member).command())
              .redirectErrorStream(true)
              .redirectOutput(ProcessBuilder.Redirect.appendTo(log(member).toFile()))
              .start();
    }
  }

  /** Its server dies with its script. */
  public void kill(int... some) {
    for (int member : some) {
      List<ProcessHandle> children = processes[member].descendants().toList();
      processes[member].destroyForcibly().onExit().join();
      children.forEach(ProcessHandle::destroyForcibly);
      await("its end", () -> children.stream().allMatch(each -> each.info().command().isEmpty()));
    }
  }

  public void wipe(int member) throws IOException {
    kill(member);
    Files.move(folder(member), Files.createTempDirectory(dir, "wiped").resolve("member"));
  }

  public Path folder(int member) {
    return members.get(member).dataDir();
  }

  public Path log(int member) {
    return dir.resolve(ClusterSite.name(member) + ".log");
  }

  @Override
  public void close() {
    tending.shutdownNow();
    kill(0, 1, 2);
    ports.close();
  }

  /** Takes a step during which the operator undoes nothing. */
  public synchronized <T> T untended(Callable<T> step) throws Exception {
    return step.call();
  }

  private synchronized void tend() {
    try {
      local.tend(settings);
    } catch (StoreException memberIsDown) {
      // The next turn tries again.
    }
  }

  private static boolean isWritable(MariaServer server) {
    return server
        .once(Duration.ofSeconds(5), on -> Sql.text(on, "SELECT 1 FROM dual WHERE NOT @@read_only"))
        .isPresent();
  }

  private static StoreSettings at(
      List<String> endpoints, Map<String, String> options, Map<String, String> serverSettings) {
    return new StoreSettings(
        endpoints, "ledgerwatch/", true, options, serverSettings, Style.CONDITIONAL);
  }
}
