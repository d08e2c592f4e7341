package io.ledgerwatch.postgresql.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ledgerwatch.api.LocalCluster.Member;
import io.ledgerwatch.api.kit.ClientTls;
import io.ledgerwatch.api.kit.ClusterKeys;
import io.ledgerwatch.api.kit.Confinement;
import io.ledgerwatch.api.kit.Options;
import io.ledgerwatch.api.kit.Release;
import io.ledgerwatch.postgresql.client.PostgresServer;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntSupplier;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;

/** The one etcd server in which Patroni keeps its lease. Both its ports ask for a certificate. */
final class PatroniEtcd {
  private static final String KEYS = "/service/" + Patroni.SCOPE;
  private static final Release WITHOUT_V2 = new Release(3, 6, 0);

  private final Path home;
  private final ClusterKeys keys;
  private final boolean v2;
  private final int port;
  private final int front;
  private final int peerPort;

  PatroniEtcd(Path dir, boolean v2, IntSupplier freePorts, IntUnaryOperator front) {
    home = dir.toAbsolutePath().resolve("manager");
    keys = ClusterKeys.under(dir);
    this.v2 = v2;
    port = freePorts.getAsInt();
    this.front = front.applyAsInt(port);
    peerPort = freePorts.getAsInt();
  }

  static void validate(boolean v2) {
    Optional<Release> release = Release.in(Release.ask(program().toString(), "--version"));
    if (v2 && release.filter(each -> !each.isBelow(WITHOUT_V2)).isPresent()) {
      throw new IllegalArgumentException(
          ("%s is release %s, which has no v2 API. Patroni before 3.0.3 can lose commits on the other;"
                  + " to use that, set store.options.etcd_api = \"v3\"")
              .formatted(program(), release.get()));
    }
  }

  private static Path program() {
    return Installation.onPath("etcd", "install the package etcd-server");
  }

  Member process() {
    Stream<String> server =
        Stream.of(
            program().toString(),
            "--name=manager",
            "--data-dir=" + home.resolve("data"),
            "--listen-client-urls=" + url(port),
            "--advertise-client-urls=" + url(front),
            "--listen-peer-urls=" + url(peerPort),
            "--initial-advertise-peer-urls=" + url(peerPort),
            "--initial-cluster=manager=" + url(peerPort),
            "--logger=zap",
            // It elects itself at once. No fault strikes it, and a busy disk must cost no lease.
            "--heartbeat-interval=20",
            "--election-timeout=100",
            "--unsafe-no-fsync");
    Stream<String> tls =
        Stream.of("--", "--peer-")
            .flatMap(
                side ->
                    Stream.of(
                        side + "client-cert-auth",
                        side + "trusted-ca-file=" + keys.certificate(),
                        side + "cert-file=" + keys.certificate(),
                        side + "key-file=" + keys.key()));
    Stream<String> api = v2 ? Stream.of("--enable-v2") : Stream.of();
    return new Member(
        "127.0.0.1:" + port,
        home,
        Stream.of(Confinement.words().stream(), server, api, tls).flatMap(words -> words).toList());
  }

  /** The name of its section in Patroni's configuration. */
  String section() {
    return v2 ? "etcd" : "etcd3";
  }

  /** That section, less the certificate. */
  Map<String, String> forMembers() {
    return Map.of("protocol", "https", "host", "127.0.0.1:" + front);
  }

  Map<String, String> forTools() {
    Map<String, String> section = new HashMap<>(forMembers());
    section.put("cacert", keys.certificate().toString());
    section.put("cert", keys.certificate().toString());
    section.put("key", keys.key().toString());
    return section;
  }

  /** Forgets any cluster that there was, and gives the next one its configuration. */
  void begin(String configuration) {
    SSLSocketFactory sockets =
        ClientTls.of(new Options(keys.tlsOptions())).orElseThrow().context().getSocketFactory();
    PatroniHttp gateway =
        new PatroniHttp(
            url(port), call -> ((HttpsURLConnection) call).setSSLSocketFactory(sockets));
    if (v2) {
      String value = URLEncoder.encode(configuration, UTF_8);
      // Only a folder that exists can be deleted.
      gateway.send("PUT", "/v2/keys" + KEYS + "/config", PostgresServer.USUAL);
      gateway.send("DELETE", "/v2/keys" + KEYS + "?recursive=true", PostgresServer.USUAL);
      gateway.send("PUT", "/v2/keys" + KEYS + "/config?value=" + value, PostgresServer.USUAL);
    } else {
      gateway.post(
          "/v3/kv/deleterange",
          Map.of("key", bytes(KEYS + "/"), "range_end", bytes(KEYS + "0")),
          PostgresServer.USUAL);
      gateway.post(
          "/v3/kv/put",
          Map.of("key", bytes(KEYS + "/config"), "value", bytes(configuration)),
          PostgresServer.USUAL);
    }
  }

  private static String bytes(String text) {
    return Base64.getEncoder().encodeToString(text.getBytes(UTF_8));
  }

  private static String url(int port) {
    return "https://127.0.0.1:" + port;
  }
}
