package io.ledgerwatch.mariadb.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ledgerwatch.api.LocalCluster;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.kit.ClusterKeys;
import io.ledgerwatch.api.kit.Confinement;
import io.ledgerwatch.api.kit.Member;
import io.ledgerwatch.api.kit.Options;
import io.ledgerwatch.mariadb.server.Database;
import io.ledgerwatch.mariadb.server.MariaOptions;
import io.ledgerwatch.mariadb.server.MariaServer;
import io.ledgerwatch.mariadb.server.Product;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntSupplier;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Three nodes on loopback, which sync every commit, with Galera's own timeouts. */
public final class LocalGalera implements LocalCluster {
  /** Its GTIDs, less their last part: domain 1, server id 1. */
  public static final String GTID_START = "1-1-";

  private static final int MEMBERS = 3;
  private static final String HOST = "127.0.0.1:";
  private static final String INSTALL = "install it (on Debian, mariadb-server and galera-4)";
  private static final String PROVIDER_OPTIONS = "wsrep_provider_options";

  private static final Map<String, String> DEFAULTS =
      Map.ofEntries(
          Map.entry("innodb_flush_log_at_trx_commit", "1"),
          Map.entry("sync_binlog", "1"),
          Map.entry("innodb_log_file_size", "32M"),
          Map.entry("innodb_buffer_pool_size", "256M"),
          Map.entry("innodb_autoinc_lock_mode", "2"),
          Map.entry("max_connections", "2000"),
          Map.entry("wsrep_slave_threads", "8"),
          Map.entry("log_slave_updates", "ON"),
          Map.entry("binlog_format", "ROW"),
          Map.entry("binlog_annotate_row_events", "OFF"),
          Map.entry("max_binlog_size", "16M"),
          Map.entry("binlog_expire_logs_seconds", "900"),
          Map.entry("log_warnings", "1"),
          Map.entry("wsrep_gtid_mode", "ON"));

  private final List<Path> folders = new ArrayList<>();
  private @Nullable GaleraOperator operator;
  private @Nullable ClusterKeys keys;
  private String database = "";
  private boolean hasSetup;

  private record Ports(int client, int group, int increment, int transfer) {}

  @Override
  public List<Member> members(
      Path dir, IntSupplier freePorts, IntUnaryOperator front, Map<String, String> options) {
    return members(
        dir, freePorts, front, new StoreSettings(List.of(), "ledgerwatch/", true, options));
  }

  @Override
  public List<Member> members(
      Path dir, IntSupplier freePorts, IntUnaryOperator front, StoreSettings settings) {
    Options options = MariaOptions.of(Product.MARIADB, settings.options()).all();
    Path server = Path.of(binary(options));
    Path tools = server.resolveSibling("../bin").normalize();
    String provider = options.text("provider").orElse("/usr/lib/galera/libgalera_smm.so");
    if (!Files.isRegularFile(Path.of(provider))) {
      throw new IllegalArgumentException(
          "cannot find " + provider + ": " + INSTALL + ", or give store.options.provider");
    }
    List<Ports> ports =
        Stream.generate(
                () ->
                    new Ports(
                        freePorts.getAsInt(),
                        freePorts.getAsInt(),
                        freePorts.getAsInt(),
                        freePorts.getAsInt()))
            .limit(MEMBERS)
            .toList();
    int[] groups = ports.stream().mapToInt(Ports::group).map(front).toArray();
    keys = ClusterKeys.under(dir);
    database = Database.of(Product.MARIADB, settings).quoted();
    hasSetup = Database.of(Product.MARIADB, settings).columns().setup().isPresent();
    List<Member> members = new ArrayList<>();
    for (int i = 0; i < MEMBERS; i++) {
      Ports own = ports.get(i);
      Path folder = dir.toAbsolutePath().resolve("member-" + (i + 1));
      Map<String, String> layout = layout(i, own, groups, front.applyAsInt(own.increment()));
      layout.put("wsrep_provider", provider);
      if (hasSetup) {
        layout.put("log_bin_trust_function_creators", "ON");
      }
      // The group's port and that of incremental transfers admit only holders of this key. The
      // paths
      // are relative to the server's data folder, because the run's may have a semicolon.
      Path data = folder.resolve("data");
      layout.put(
          PROVIDER_OPTIONS,
          "%s;socket.ssl_key=%s;socket.ssl_cert=%s;socket.ssl_ca=%3$s"
              .formatted(
                  layout.get(PROVIDER_OPTIONS),
                  data.relativize(keys.key()),
                  data.relativize(keys.certificate())));
      List<String> command =
          new ArrayList<>(
              List.of(
                  "/bin/sh",
                  "-c",
                  "script=$1; shift; eval \"$script\"",
                  folder.toString(),
                  script(),
                  tools.toString(),
                  keys.folder().toString(),
                  groups[i] == own.group() ? "" : own.group() + ":" + groups[i],
                  server.toString()));
      merged(layout, settings.settings())
          .forEach((name, value) -> command.add("--" + name + "=" + value));
      members.add(new Member(HOST + front.applyAsInt(own.client()), folder, command));
      folders.add(folder);
    }
    operator = new GaleraOperator(folders, tools);
    return members;
  }

  @Override
  public Map<String, String> loginOptions() {
    return Objects.requireNonNull(keys).loginOptions();
  }

  @Override
  public Map<String, String> makeKeys() {
    String password = Objects.requireNonNull(keys).makeLogin("ledgerwatch");
    keys.write("login.sql", login(password));
    keys.write("rsync.secrets", "ledgerwatch:" + password);
    keys.makeCertificate();
    return Map.of("MYSQL_PWD", password);
  }

  /** Root's rsync daemon, which receives a state transfer, fails unless it may set its groups. */
  @Override
  public List<String> confinement() {
    return Confinement.keeping("setgid");
  }

  @Override
  public void initialize(StoreSettings settings) {
    Objects.requireNonNull(operator).form(MariaServer.all(Product.MARIADB, settings));
  }

  @Override
  public void tend(StoreSettings settings) {
    Objects.requireNonNull(operator).tend(MariaServer.all(Product.MARIADB, settings));
  }

  /** The settings that tie a node to its place, which a plan cannot change. */
  private static Map<String, String> layout(int i, Ports own, int[] groups, int incrementFront) {
    String listen = groups[i] == own.group() ? HOST + groups[i] : "127.0.0.2:" + groups[i];
    Map<String, String> layout = new TreeMap<>();
    layout.put("port", Integer.toString(own.client()));
    layout.put("bind_address", "127.0.0.1");
    layout.put("socket", GaleraOperator.SOCKET);
    layout.put("pid_file", "server.pid");
    layout.put("skip_name_resolve", "ON");
    layout.put("log_bin", "binlog");
    layout.put("server_id", "1");
    layout.put("wsrep_gtid_domain_id", "1");
    layout.put("gtid_domain_id", Integer.toString(101 + i));
    layout.put("wsrep_on", "ON");
    layout.put("wsrep_node_name", "member-" + (i + 1));
    layout.put("wsrep_node_address", HOST + groups[i]);
    layout.put("wsrep_sst_method", "rsync_local");
    layout.put("wsrep_sst_receive_address", HOST + own.transfer());
    layout.put(
        "wsrep_cluster_address",
        IntStream.of(groups)
            .filter(port -> port != groups[i])
            .mapToObj(port -> HOST + port)
            .collect(Collectors.joining(",", "gcomm://", "")));
    layout.put(
        PROVIDER_OPTIONS,
        String.join(
            ";",
            "gmcast.listen_addr=tcp://" + listen,
            "ist.recv_addr=" + HOST + incrementFront,
            "ist.recv_bind=" + HOST + own.increment(),
            // A node that finds no cluster gives up soon, and the operator decides again.
            "pc.recovery=false",
            "pc.wait_prim_timeout=PT10S",
            "gcache.size=64M"));
    return layout;
  }

  private static Map<String, String> merged(Map<String, String> layout, Map<String, String> plan) {
    Map<String, String> all = new TreeMap<>(DEFAULTS);
    all.putAll(layout);
    plan.forEach(
        (given, value) -> {
          String name = given.toLowerCase(Locale.ROOT).replace('-', '_');
          if (name.equals(PROVIDER_OPTIONS)) {
            all.merge(name, value, (ours, theirs) -> ours + ";" + theirs);
          } else if (layout.containsKey(name)
              || Set.of("datadir", "tmpdir", "user", "defaults_file").contains(name)) {
            throw new IllegalArgumentException(
                "store.settings." + given + " is part of the throwaway cluster's layout");
          } else {
            all.put(name, value);
          }
        });
    return all;
  }

  /** The documented privileges, and DELETE for whoever wants to damage a row by hand. */
  private String login(String password) {
    return """
        FLUSH PRIVILEGES;
        CREATE USER ''@'127.0.0.1' IDENTIFIED BY '%s';
        GRANT %s ON %s.* TO ''@'127.0.0.1';
        GRANT REPLICATION SLAVE, BINLOG MONITOR ON *.* TO ''@'127.0.0.1';"""
        .formatted(
            password, hasSetup ? "ALL" : "SELECT, INSERT, UPDATE, DELETE, CREATE, DROP", database);
  }

  /** Debian puts the server in a folder that is not on an ordinary user's path. */
  private static String binary(Options options) {
    try {
      return options.binary("mariadbd", INSTALL);
    } catch (IllegalArgumentException e) {
      if (options.text("binary").isEmpty() && Files.isExecutable(Path.of("/usr/sbin/mariadbd"))) {
        return "/usr/sbin/mariadbd";
      }
      throw e;
    }
  }

  private static String script() {
    try (InputStream text = LocalGalera.class.getResourceAsStream("member.sh")) {
      return new String(Objects.requireNonNull(text).readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
