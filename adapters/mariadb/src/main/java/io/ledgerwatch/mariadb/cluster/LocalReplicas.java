package io.ledgerwatch.mariadb.cluster;

import io.ledgerwatch.api.LocalCluster.Member;
import io.ledgerwatch.api.kit.Confinement;
import io.ledgerwatch.api.kit.Endpoint;
import io.ledgerwatch.api.kit.HaltNote;
import io.ledgerwatch.api.kit.Options;
import io.ledgerwatch.mariadb.server.MariaServer;
import io.ledgerwatch.mariadb.server.Product;
import io.ledgerwatch.mariadb.server.ReplicationMode;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Three servers on loopback that sync every commit: a source with two replicas, or a group. */
final class LocalReplicas implements Formation {
  /** 49 days, which is the most that MySQL takes. */
  private static final String ENDLESS_MILLIS = "4294967295";

  /** A replica hears its source twice a second, and dials again after this long. */
  private static final String SILENCE_SECONDS = "3";

  private final List<TendedServer> managed = new CopyOnWriteArrayList<>();
  private final ClusterSite site;
  private final Product product;
  private final ReplicationMode replication;
  private final Policy policy;
  private final int[] ports;
  private final int[] fronts;
  private final List<Member> members = new ArrayList<>();

  LocalReplicas(ClusterSite site) {
    this.site = site;
    product = site.options().product();
    replication = site.options().replication();
    policy = Policy.of(site.options(), true);
    ServerProgram installation = ServerProgram.find(site.options());
    ports = IntStream.generate(site.freePorts()).limit(MEMBERS).toArray();
    fronts = IntStream.of(ports).map(site.front()).toArray();
    for (int i = 0; i < MEMBERS; i++) {
      List<String> arguments =
          List.of(
              site.keys().folder().toString(),
              product.kind(),
              Integer.toString(i + 1),
              orders(i).folder().toString());
      Map<String, String> options =
          ServerOptions.merged(defaults(installation), layout(i), site.settings());
      members.add(
          new Member(
              HOST + fronts[i],
              site.folder(i),
              installation.command("replica.sh", site.folder(i), arguments, options)));
    }
  }

  /** An upgrade lays the cluster out again, and its members must find the same group. */
  private String groupName() {
    String place = site.dir() + Arrays.toString(ports);
    return UUID.nameUUIDFromBytes(place.getBytes(StandardCharsets.UTF_8)).toString();
  }

  @Override
  public List<Member> members() {
    return members;
  }

  @Override
  public String directEndpoint(Member member) {
    return HOST + ports[members.indexOf(member)];
  }

  @Override
  public void makeKeys(String password) {
    site.keys().write("login.sql", Logins.ofReplicas(site, password));
  }

  @Override
  public List<String> confinement() {
    return Confinement.words();
  }

  @Override
  public void disconnect() {
    managed.forEach(TendedServer::disconnect);
  }

  @Override
  public ClusterOperator operator(List<MariaServer> servers) {
    Options.Login admin = new Options.Login(Logins.ADMIN, servers.get(0).login().password());
    for (int i = 0; i < MEMBERS; i++) {
      Endpoint direct = new Endpoint("127.0.0.1", ports[i]);
      MariaServer server =
          new MariaServer(direct, admin, Optional.empty(), false, site.options(), false);
      managed.add(
          new TendedServer(
              ClusterSite.name(i), fronts[i], server, orders(i), HaltNote.of(site.folder(i))));
    }
    return replication == ReplicationMode.GROUP
        ? new GroupOperator(managed)
        : new SourceOperator(
            managed, new Roles(product, replication == ReplicationMode.SEMI_SYNC), policy);
  }

  private Orders orders(int index) {
    return new Orders(site.dir().resolve("orders").resolve(ClusterSite.name(index)));
  }

  private Map<String, String> defaults(ServerProgram installation) {
    Map<String, String> all = new TreeMap<>();
    if (product == Product.MARIADB) {
      all.putAll(ServerOptions.MARIADB);
      all.put("gtid_strict_mode", "ON");
      all.put("slave_net_timeout", SILENCE_SECONDS);
      all.put("slave_parallel_threads", "16");
      all.put("rpl_semi_sync_master_timeout", ENDLESS_MILLIS);
      all.put("rpl_semi_sync_master_wait_point", "AFTER_SYNC");
      all.put("rpl_semi_sync_slave_kill_conn_timeout", "1");
      return all;
    }
    if (!site.settings().containsKey("innodb_redo_log_capacity")) {
      all.put("loose_innodb_redo_log_capacity", "64M"); // Releases before 8.0.30 lack it.
    }
    Path plugins = installation.tools().resolveSibling("lib/plugin");
    if (Files.isDirectory(plugins)) {
      all.put("plugin_dir", plugins.toString()); // Some builds that can be moved look elsewhere.
    }
    all.put("innodb_log_writer_threads", "OFF"); // They spin, on cores that the harness shares.
    all.put("character_set_server", "utf8mb4");
    all.put("collation_server", "utf8mb4_0900_ai_ci");
    all.put("replica_parallel_workers", "16");
    // These are the defaults only from 8.0.27 on, and the newest releases lack the second.
    all.put("replica_preserve_commit_order", "ON");
    all.put("loose_replica_parallel_type", "LOGICAL_CLOCK");
    if (replication == ReplicationMode.GROUP) {
      all.put("group_replication_gtid_assignment_block_size", "1");
      all.put("group_replication_member_expel_timeout", "0");
      all.put("group_replication_recovery_reconnect_interval", "1");
      // A failed try would be followed by five minutes' rest. The operator tries at once.
      all.put("group_replication_autorejoin_tries", "0");
      // A member that could not apply a commit must stay open to the audit.
      all.put("group_replication_exit_state_action", "READ_ONLY");
      return all;
    }
    all.put("replica_net_timeout", SILENCE_SECONDS);
    all.put("relay_log_recovery", "ON");
    if (replication == ReplicationMode.SEMI_SYNC) {
      all.put("rpl_semi_sync_source_timeout", ENDLESS_MILLIS);
    }
    return all;
  }

  private Map<String, String> layout(int i) {
    Map<String, String> layout = ServerOptions.layout(site, ports[i]);
    layout.put("relay_log", "relay");
    layout.put("read_only", "ON");
    layout.put("report_host", "127.0.0.1");
    layout.put("report_port", Integer.toString(fronts[i]));
    if (product == Product.MARIADB) {
      layout.put("skip_slave_start", "ON");
      layout.put("max_user_connections", "-1");
      layout.put("rpl_semi_sync_master_enabled", "OFF");
      layout.put("rpl_semi_sync_slave_enabled", "OFF");
      return layout;
    }
    layout.put("skip_replica_start", "ON");
    layout.put("offline_mode", "ON");
    layout.put("super_read_only", "ON");
    layout.put("gtid_mode", "ON");
    layout.put("enforce_gtid_consistency", "ON");
    layout.put("mysqlx", "OFF");
    String plugins = "mysql_clone.so";
    if (replication == ReplicationMode.SEMI_SYNC) {
      plugins += ";semisync_source.so;semisync_replica.so";
      layout.put("rpl_semi_sync_source_enabled", "OFF");
      layout.put("rpl_semi_sync_replica_enabled", "OFF");
    } else if (replication == ReplicationMode.GROUP) {
      plugins += ";group_replication.so";
      layout.put("group_replication_group_name", groupName());
      layout.put("group_replication_start_on_boot", "OFF");
      layout.put("group_replication_bootstrap_group", "OFF");
      layout.put("group_replication_recovery_get_public_key", "ON");
      // The members talk on their clients' ports, so with a password, and through any relay.
      layout.put("group_replication_communication_stack", "MYSQL");
      layout.put("group_replication_local_address", HOST + fronts[i]);
      layout.put(
          "group_replication_group_seeds",
          IntStream.of(fronts).mapToObj(port -> HOST + port).collect(Collectors.joining(",")));
    }
    layout.put("plugin_load", plugins);
    return layout;
  }
}
