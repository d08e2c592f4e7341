package io.ledgerwatch.etcd;

import io.etcd.jetcd.api.MaintenanceGrpc;
import io.etcd.jetcd.api.MoveLeaderRequest;
import io.etcd.jetcd.api.ResponseHeader;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.kit.ClusterKeys;
import io.ledgerwatch.api.kit.ConfigurableCluster;
import io.ledgerwatch.api.kit.Confinement;
import io.ledgerwatch.api.kit.Pool;
import io.ledgerwatch.api.kit.Release;
import io.ledgerwatch.api.kit.Retry;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.IntSupplier;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Members on loopback, with etcd's own defaults for durability and elections. Every port asks for a
 * certificate. A password would not do: etcd keeps it with the data, so a new or wiped cluster has
 * none.
 */
final class LocalEtcd implements ConfigurableCluster {
  private static final Duration FAILOVER = Duration.ofSeconds(30);
  private static final Duration FORMING = Duration.ofSeconds(30);
  private static final String LOOPBACK = "127.0.0.1:";
  private static final String QUOTA = "quota-backend-bytes";
  private static final String PEER = "--initial-advertise-peer-urls=";

  /** A member's heap is small, and at Go's default a quarter of its CPU goes to collecting it. */
  private static final List<String> COLLECTOR =
      List.of("sh", "-c", "GOGC=400 GOMEMLIMIT=2GiB exec \"$@\"", "sh");

  /** The flags that say who a member is, where it listens, whom it admits and where it writes. */
  private static final String RESERVED =
      "name|config-file|.*-dir|.*-urls|initial-cluster.*|discovery.*|force-new-cluster"
          + "|(peer-|client-|peer-client-)?((cert|key|trusted-ca)-file|cert-auth|auto-tls)|auth-token";

  /** The members that are yet to start, after all had lost their disks. */
  private final Set<Path> founders = new HashSet<>();

  private @Nullable ClusterKeys keys;

  static void checkBinary(EtcdOptions options) {
    Release.in(release(options))
        .ifPresent(release -> release.require(EtcdCluster.LOWEST, binary(options)));
  }

  static String release(EtcdOptions options) {
    return Release.ask(binary(options), "--version");
  }

  static boolean syncs(StoreSettings settings) {
    return flags(settings).getOrDefault("unsafe-no-fsync", "false").matches("(?i)false|f|0");
  }

  static long quota(StoreSettings settings) {
    String bytes = flags(settings).getOrDefault(QUOTA, "");
    return bytes.matches("[1-9][0-9]{0,17}") ? Long.parseLong(bytes) : Quota.DEFAULT_BYTES;
  }

  @Override
  public List<Member> members(
      Path dir, IntSupplier freePorts, IntUnaryOperator front, StoreSettings settings) {
    String binary = binary(EtcdOptions.of(settings));
    int count = EtcdOptions.of(settings).members();
    int[] peerPorts = IntStream.generate(freePorts).limit(count).toArray();
    int[] peerFronts = IntStream.of(peerPorts).map(front).toArray();
    String cluster =
        IntStream.range(0, count)
            .mapToObj(i -> name(i) + "=" + url(peerFronts[i]))
            .collect(Collectors.joining(","));
    keys = ClusterKeys.under(dir);
    String token = UUID.randomUUID().toString();
    List<Member> members = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      int port = freePorts.getAsInt();
      int dialled = front.applyAsInt(port);
      Path data = dir.resolve(name(i));
      List<String> command =
          new ArrayList<>(
              List.of(
                  binary,
                  "--name=" + name(i),
                  "--data-dir=" + data.resolve("data"),
                  "--listen-client-urls=" + url(port),
                  "--advertise-client-urls=" + url(dialled),
                  "--listen-peer-urls=" + url(peerPorts[i]),
                  PEER + url(peerFronts[i]),
                  "--initial-cluster=" + cluster,
                  "--initial-cluster-token=" + token));
      for (String side : List.of("--", "--peer-")) {
        command.add(side + "client-cert-auth");
        command.add(side + "trusted-ca-file=" + keys.certificate());
        command.add(side + "cert-file=" + keys.certificate());
        command.add(side + "key-file=" + keys.key());
      }
      flags(settings).forEach((flag, value) -> command.add("--" + flag + "=" + value));
      members.add(new Member(LOOPBACK + dialled, data, List.copyOf(command)));
    }
    return members;
  }

  @Override
  public Map<String, String> loginOptions() {
    return Objects.requireNonNull(keys).tlsOptions();
  }

  @Override
  public Map<String, String> makeKeys() {
    Objects.requireNonNull(keys).makeCertificate();
    return toolVariables(loginOptions());
  }

  /** What lets etcdctl in. It refuses a flag whose variable is set too, so flags are not used. */
  static Map<String, String> toolVariables(Map<String, String> options) {
    Map<String, String> variables = new TreeMap<>();
    Map.of("ca_file", "ETCDCTL_CACERT", "cert_file", "ETCDCTL_CERT", "key_file", "ETCDCTL_KEY")
        .forEach((option, name) -> variables.put(name, options.getOrDefault(option, "")));
    return variables;
  }

  @Override
  public List<String> confinement() {
    return Stream.concat(COLLECTOR.stream(), Confinement.words().stream()).toList();
  }

  @Override
  public void initialize(StoreSettings settings) {
    try (EtcdCluster cluster = EtcdCluster.of(settings)) {
      Retry.within(
          FORMING,
          "the etcd members did not form a cluster",
          () -> cluster.members().forEach(member -> cluster.header(member, true)));
    }
  }

  @Override
  public List<String> rejoin(StoreSettings settings, Member member) {
    if (!needsNewIdentity(member.dataDir(), EtcdOptions.of(settings).members())) {
      return member.command();
    }
    String peerUrl =
        member.command().stream()
            .filter(word -> word.startsWith(PEER))
            .findFirst()
            .orElseThrow()
            .substring(PEER.length());
    try (EtcdCluster cluster = EtcdCluster.of(settings)) {
      Retry.within(
          Duration.ofSeconds(60),
          "etcd did not take a wiped member back",
          () -> Replacement.prepare(cluster, peerUrl));
    }
    return Stream.concat(member.command().stream(), Stream.of("--initial-cluster-state=existing"))
        .toList();
  }

  @Override
  public void failover(StoreSettings settings) {
    try (EtcdCluster cluster = EtcdCluster.of(settings)) {
      String failure = "no other etcd member took the lead";
      int before =
          Retry.until(FAILOVER, failure, () -> cluster.leader().orElseThrow(LocalEtcd::noLeader));
      Retry.within(
          FAILOVER,
          failure,
          () -> {
            Map<Integer, ResponseHeader> live =
                Pool.askEach(cluster.members(), member -> cluster.header(member, true));
            int leader = cluster.leader().orElse(-1);
            if (!live.containsKey(leader)) {
              throw noLeader();
            }
            if (leader == before) {
              int count = cluster.members().size();
              ResponseHeader heir =
                  IntStream.range(1, count)
                      .mapToObj(ahead -> live.get((leader + ahead) % count))
                      .filter(Objects::nonNull)
                      .findFirst()
                      .orElse(ResponseHeader.getDefaultInstance());
              cluster
                  .members()
                  .get(leader)
                  .call(
                      MaintenanceGrpc.getMoveLeaderMethod(),
                      MoveLeaderRequest.newBuilder().setTargetID(heir.getMemberId()).build(),
                      EtcdConnection.SLOW);
            }
          });
    }
  }

  private static StoreException noLeader() {
    return new StoreException(StoreException.Kind.UNAVAILABLE, "there is no leader");
  }

  /** If all members lost their disks, they form a cluster again as they did at first. */
  private synchronized boolean needsNewIdentity(Path dir, int count) {
    List<Path> all = IntStream.range(0, count).mapToObj(i -> dir.resolveSibling(name(i))).toList();
    if (all.stream().noneMatch(LocalEtcd::hasLog) && !founders.contains(dir)) {
      founders.addAll(all);
    }
    return !founders.remove(dir) && !hasLog(dir);
  }

  private static Map<String, String> flags(StoreSettings settings) {
    Map<String, String> flags = new LinkedHashMap<>();
    flags.put(
        QUOTA, Long.toString(EtcdOptions.of(settings).quotaBytes().orElse(Quota.DEFAULT_BYTES)));
    // etcd 3.4 copies a buffer for each transaction, sized for its largest batch.
    flags.put("backend-batch-limit", "500");
    flags.put("logger", "zap");
    settings
        .settings()
        .forEach(
            (name, value) -> {
              String flag = name.replaceFirst("^-+", "").replace('_', '-');
              if (!flag.matches("[a-z0-9-]+") || flag.matches(RESERVED)) {
                throw new IllegalArgumentException(
                    "store.settings."
                        + name
                        + " is no flag of etcd that a plan may set; Ledgerwatch chooses the members' names, addresses, keys and folders");
              }
              flags.put(flag, value);
            });
    return flags;
  }

  private static String binary(EtcdOptions options) {
    return options.all().binary("etcd", "install it (on Debian, the package etcd-server)");
  }

  private static boolean hasLog(Path memberDir) {
    String[] logs = memberDir.resolve("data/member/wal").toFile().list();
    return logs != null && logs.length > 0;
  }

  private static String name(int index) {
    return "member-" + (index + 1);
  }

  private static String url(int port) {
    return "https://" + LOOPBACK + port;
  }
}
