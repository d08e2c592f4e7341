package io.ledgerwatch.mariadb;

import io.ledgerwatch.mariadb.binlog.Binlog;
import io.ledgerwatch.mariadb.binlog.Gtid;
import io.ledgerwatch.mariadb.galera.GaleraLog;
import io.ledgerwatch.mariadb.galera.ReadyNodes;
import io.ledgerwatch.mariadb.server.Database;
import io.ledgerwatch.mariadb.server.MariaServer;
import io.ledgerwatch.mariadb.server.WriteTargets;
import io.ledgerwatch.sql.Connections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A Galera cluster: every synced node takes writes. */
final class GaleraArrangement implements Arrangement {
  private final List<MariaServer> servers;
  private final Database database;
  private final Map<String, GaleraLog> binlogs = new ConcurrentSkipListMap<>();
  private volatile @Nullable String gtidStart;

  GaleraArrangement(List<MariaServer> servers, Database database) {
    this.servers = servers;
    this.database = database;
  }

  @Override
  public List<MariaServer> servers() {
    return servers;
  }

  /** The first that takes writes. */
  @Override
  public OptionalInt leader() {
    return IntStream.range(0, servers.size()).filter(i -> isSynced(servers.get(i))).findFirst();
  }

  @Override
  public List<MariaServer> writers() {
    return servers;
  }

  @Override
  public Optional<String> ailment() {
    return servers.stream()
        .filter(node -> !isSynced(node))
        .map(node -> node.endpoint() + " is not synced")
        .findFirst();
  }

  @Override
  public List<String> check(List<NodeSettings> nodes) {
    for (NodeSettings node : nodes) {
      if (node.get("gtid_domain_id").equals(node.get("wsrep_gtid_domain_id"))) {
        throw new IllegalArgumentException(
            node.endpoint()
                + " needs a gtid_domain_id other than its wsrep_gtid_domain_id, or its local"
                + " statements would take the cluster's numbers");
      }
    }
    if (nodes.stream().map(GaleraArrangement::gtidStart).distinct().count() > 1) {
      throw new IllegalArgumentException(
          "all nodes need the same wsrep_gtid_domain_id, and the same server_id");
    }
    return List.of();
  }

  /** Their sessions for the schema do the waiting. */
  @Override
  public List<MariaServer> caughtUp() {
    return servers.stream().filter(GaleraArrangement::isSynced).toList();
  }

  @Override
  public List<String> session(Purpose purpose) {
    return switch (purpose) {
      // With the method RSU, one node alone would have the tables, and the first row would evict
      // it.
      case SCHEMA ->
          List.of("SET SESSION wsrep_OSU_method = TOI, wsrep_sync_wait = 15", "SELECT 1");
      // A node that is cut off must not answer, nor a fragment take a GTID.
      case WRITE ->
          List.of(
              "SET SESSION wsrep_OSU_method = TOI, wsrep_dirty_reads = OFF,"
                  + " wsrep_trx_fragment_size = 0, wsrep_sync_wait = "
                  + (servers.get(0).options().syncWait() ? 1 : 0));
      // A node is read with no wait for the others, and not while it is outside the cluster.
      case AUDIT -> List.of("SET SESSION wsrep_sync_wait = 0, wsrep_dirty_reads = OFF");
    };
  }

  @Override
  public WriteTargets writeTargets() {
    return new ReadyNodes(servers);
  }

  @Override
  public Binlog binlog(String copy, MariaServer server, Connections connections) {
    GaleraLog binlog =
        new GaleraLog(copy, server, connections, database, () -> List.copyOf(binlogs.values()));
    binlogs.put(copy, binlog);
    return binlog;
  }

  @Override
  public Optional<Gtid> gtid(long position) {
    if (gtidStart == null) {
      gtidStart =
          servers.stream()
              .flatMap(NodeSettings::ifUp)
              .map(GaleraArrangement::gtidStart)
              .findFirst()
              .orElse(null);
    }
    return Optional.ofNullable(gtidStart).map(origin -> new Gtid(origin, position));
  }

  @Override
  public String label(long position) {
    return gtid(position).map(Gtid::toString).orElse("the GTID that ends in -" + position);
  }

  /** A GTID of the cluster's, less its last part. */
  private static String gtidStart(NodeSettings node) {
    return node.get("wsrep_gtid_domain_id") + "-" + node.get("server_id") + "-";
  }

  private static boolean isSynced(MariaServer server) {
    return NodeSettings.ifUp(server)
        .anyMatch(node -> "Synced".equals(node.status().get("wsrep_local_state_comment")));
  }
}
