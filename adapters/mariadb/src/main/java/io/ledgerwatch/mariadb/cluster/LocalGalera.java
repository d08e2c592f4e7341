package io.ledgerwatch.mariadb.cluster;

import static io.ledgerwatch.mariadb.cluster.ServerOptions.PROVIDER_OPTIONS;

import io.ledgerwatch.api.LocalCluster.Member;
import io.ledgerwatch.api.kit.ClusterKeys;
import io.ledgerwatch.api.kit.Confinement;
import io.ledgerwatch.mariadb.server.MariaServer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Three nodes on loopback, which sync every commit, with Galera's own timeouts. */
public final class LocalGalera implements Formation {
  /** Its GTIDs, less their last part: domain 1, server id 1. */
  public static final String GTID_START = "1-1-";

  private static final Map<String, String> DEFAULTS =
      Map.of("innodb_autoinc_lock_mode", "2", "wsrep_slave_threads", "8", "wsrep_gtid_mode", "ON");

  private final ClusterSite site;
  private final ServerProgram installation;
  private final List<Member> members = new ArrayList<>();

  private record Ports(int client, int group, int increment, int transfer) {
    Ports(IntSupplier free) {
      this(free.getAsInt(), free.getAsInt(), free.getAsInt(), free.getAsInt());
    }
  }

  LocalGalera(ClusterSite site) {
    this.site = site;
    if (site.folder(0).toString().matches("(?s).*['`\\\\].*")) {
      throw new IllegalArgumentException(
          "Galera hands its folder's path to a shell, so that can have no apostrophe, backquote or"
              + " backslash; choose another --out");
    }
    installation = ServerProgram.find(site.options());
    String provider =
        site.options().all().text("provider").orElse("/usr/lib/galera/libgalera_smm.so");
    if (!Files.isRegularFile(Path.of(provider))) {
      throw new IllegalArgumentException(
          "cannot find %s: %s, or give store.options.provider"
              .formatted(provider, ServerProgram.GET_MARIADB));
    }
    List<Ports> ports = Stream.generate(() -> new Ports(site.freePorts())).limit(MEMBERS).toList();
    int[] groups = ports.stream().mapToInt(Ports::group).map(site.front()).toArray();
    ClusterKeys keys = site.keys();
    Map<String, String> defaults = new TreeMap<>(ServerOptions.MARIADB);
    defaults.putAll(DEFAULTS);
    for (int i = 0; i < MEMBERS; i++) {
      Ports own = ports.get(i);
      Path folder = site.folder(i);
      Map<String, String> layout = layout(i, own, groups, site.front().applyAsInt(own.increment()));
      layout.put("wsrep_provider", provider);
      // The group's port and that of incremental transfers admit only holders of this key. The
      // paths are relative to the server's data folder, because the run's may have a semicolon.
      Path data = folder.resolve("data");
      layout.put(
          PROVIDER_OPTIONS,
          "%s;socket.ssl_key=%s;socket.ssl_cert=%s;socket.ssl_ca=%3$s"
              .formatted(
                  layout.get(PROVIDER_OPTIONS),
                  data.relativize(keys.key()),
                  data.relativize(keys.certificate())));
      String hop = groups[i] == own.group() ? "" : own.group() + ":" + groups[i];
      List<String> command =
          installation.command(
              "member.sh",
              folder,
              List.of(keys.folder().toString(), hop),
              ServerOptions.merged(defaults, layout, site.settings()));
      members.add(new Member(HOST + site.front().applyAsInt(own.client()), folder, command));
    }
  }

  @Override
  public List<Member> members() {
    return members;
  }

  @Override
  public void makeKeys(String password) {
    site.keys().write("login.sql", Logins.ofGalera(site, password));
    site.keys().write("rsync.secrets", "ledgerwatch:" + password);
    site.keys().makeCertificate();
  }

  /** Root's rsync daemon, which receives a state transfer, fails unless it may set its groups. */
  @Override
  public List<String> confinement() {
    return Confinement.keeping("setgid");
  }

  @Override
  public ClusterOperator operator(List<MariaServer> servers) {
    return new GaleraOperator(
        servers, members.stream().map(Member::dataDir).toList(), installation.tools());
  }

  private Map<String, String> layout(int i, Ports own, int[] groups, int incrementFront) {
    String listen = groups[i] == own.group() ? HOST + groups[i] : "127.0.0.2:" + groups[i];
    Map<String, String> layout = ServerOptions.layout(site, own.client());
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
}
