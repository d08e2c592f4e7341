package io.ledgerwatch.postgresql.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.kit.ClusterKeys;
import io.ledgerwatch.api.kit.Release;
import io.ledgerwatch.postgresql.client.Manager;
import io.ledgerwatch.postgresql.client.PostgresOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntSupplier;
import java.util.function.IntUnaryOperator;

/** Where a throwaway cluster's Patroni listens, and how it is configured. */
final class Patroni {
  static final String SCOPE = "ledgerwatch";

  private static final Release LOWEST = new Release(3, 0, 0);
  private static final Release LOWEST_PYTHON = new Release(3, 8, 0);
  private static final String HOW_TO_INSTALL = "install the packages patroni and python3-etcd";

  /** From this release on, Patroni lengthens a shorter lease by itself. */
  private static final Release HAS_SHORTEST_TTL = new Release(3, 2, 0);

  private static final Duration SHORTEST_TTL = Duration.ofSeconds(20);

  /**
   * Before this release, a leader that wakes from a pause can overwrite its successor's lock in
   * etcd's v3 API, which undoes the successor's commits. In the v2 API it cannot.
   */
  private static final Release SAFE_ON_V3 = new Release(3, 0, 3);

  /** By program. Asking takes a third of a second, and a campaign reads its plan many times. */
  private static final Map<Path, Release> RELEASES = new ConcurrentHashMap<>();

  private static final String LOOPBACK = "127.0.0.1:";

  private final Manager options;
  private final ClusterKeys keys;
  private final PatroniEtcd etcd;
  private final Map<String, Rest> rests = new HashMap<>();

  /** The port of a member's REST API, and the one that the other members dial. */
  private record Rest(int port, int front) {}

  Patroni(
      Manager options,
      Path dir,
      List<ManagedServer.Place> members,
      IntSupplier freePorts,
      IntUnaryOperator front) {
    this.options = options;
    keys = ClusterKeys.under(dir);
    etcd = new PatroniEtcd(dir, usesV2(options), freePorts, front);
    for (ManagedServer.Place member : members) {
      int port = freePorts.getAsInt();
      rests.put(member.name(), new Rest(port, front.applyAsInt(port)));
    }
  }

  /** Refuses a plan whose Patroni could not start. */
  static void validate(Manager options) {
    Installation.releaseOf("python3").require(LOWEST_PYTHON, "python3");
    Release release = release();
    release.require(LOWEST, program().toString());
    if (!release.isBelow(HAS_SHORTEST_TTL) && options.ttl().compareTo(SHORTEST_TTL) < 0) {
      throw new IllegalArgumentException(
          "store.options.ttl: Patroni %s takes none below \"%ds\""
              .formatted(release, SHORTEST_TTL.toSeconds()));
    }
    PatroniEtcd.validate(usesV2(options));
  }

  private static Release release() {
    return RELEASES.computeIfAbsent(program(), path -> Installation.releaseOf(path.toString()));
  }

  private static boolean usesV2(Manager options) {
    return options.etcdApi().equals("auto")
        ? release().isBelow(SAFE_ON_V3)
        : options.etcdApi().equals("v2");
  }

  static Path program() {
    return Installation.onPath("patroni", HOW_TO_INSTALL);
  }

  Manager options() {
    return options;
  }

  PatroniEtcd etcd() {
    return etcd;
  }

  /** Returns the variable that lets {@code patronictl} in. */
  Map<String, String> makeKeys(String password) {
    // Debian's Patroni lacks the module that reads a host's name in a certificate.
    keys.makeCertificate("ip:127.0.0.1");
    Map<String, ?> login = Map.of("username", Configuration.SUPERUSER, "password", password);
    Map<String, ?> ctl =
        Map.of(
            "scope",
            SCOPE,
            etcd.section(),
            etcd.forTools(),
            "restapi",
            Map.of("authentication", login));
    return Map.of(
        "PATRONICTL_CONFIG_FILE", keys.write("patronictl.yml", PatroniJson.of(ctl)).toString());
  }

  /** The launcher's own way to a member's REST API, which no fault cuts. */
  PatroniHttp rest(String member, String password) {
    byte[] login = (Configuration.SUPERUSER + ":" + password).getBytes(UTF_8);
    String header = "Basic " + Base64.getEncoder().encodeToString(login);
    return new PatroniHttp(
        "http://" + LOOPBACK + restOf(member).port,
        call -> call.setRequestProperty("Authorization", header));
  }

  /** One member's own file. Its script adds the secrets and the folders. */
  String memberConfiguration(ManagedServer.Place member) {
    Rest rest = restOf(member.name());
    Map<String, String> role = Map.of("username", Configuration.SUPERUSER, "sslmode", "disable");
    return PatroniJson.of(
        Map.of(
            "scope",
            SCOPE,
            "name",
            member.name(),
            "log",
            Map.of(
                "format",
                "%(asctime)s.%(msecs)03d UTC [patroni] %(levelname)s: %(message)s",
                "dateformat",
                "%Y-%m-%d %H:%M:%S",
                "traceback_level",
                "DEBUG"),
            etcd.section(),
            etcd.forMembers(),
            "watchdog",
            Map.of("mode", "off"),
            "restapi",
            Map.of("listen", LOOPBACK + rest.port, "connect_address", LOOPBACK + rest.front),
            "postgresql",
            Map.of(
                "listen", LOOPBACK + member.port(),
                "connect_address", LOOPBACK + member.front(),
                "authentication", Map.of("superuser", role, "replication", role),
                "pg_hba", Configuration.LOGINS.lines().toList(),
                "basebackup", Map.of("checkpoint", "fast"))));
  }

  /** What the members share through etcd. All that is not named keeps Patroni's default. */
  String clusterConfiguration(StoreSettings settings) {
    PostgresOptions store = PostgresOptions.of(settings.options());
    Map<String, ?> slot =
        Map.of("type", "logical", "database", store.database(), "plugin", "pgoutput");
    return PatroniJson.of(
        Map.of(
            "ttl", options.ttl().toSeconds(),
            "loop_wait", options.loopWaitSeconds(),
            "retry_timeout", options.retryTimeoutSeconds(),
            "synchronous_mode", options.synchronous(),
            "synchronous_mode_strict", options.synchronous(),
            "slots", store.keepsSubscriberSlot() ? Map.of(Subscriber.NAME, slot) : Map.of(),
            "ignore_slots",
                store.subscriber().equals("new-slot")
                    ? List.of(Map.of("name", Subscriber.NAME))
                    : List.of(),
            "postgresql",
                Map.of(
                    "use_pg_rewind",
                    true,
                    "parameters",
                    Configuration.shared(settings.settings()))));
  }

  private Rest restOf(String member) {
    return Objects.requireNonNull(rests.get(member));
  }
}
